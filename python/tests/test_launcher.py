import os
import re
import subprocess

from conftest import ROOT


def test_the_jvms_own_warnings_stay_out_of_the_data():
    # No machine has pages of this size.
    options = {"LHSTORE_JAVA_OPTS": "-XX:+UseLargePages -XX:LargePageSizeInBytes=3m"}
    run = subprocess.run([ROOT / "bin/lhstore", "--version"], env=os.environ | options, capture_output=True, check=True)
    assert re.fullmatch(rb"lhstore [\d.]+\n", run.stdout)
