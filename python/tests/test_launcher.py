import os
import re
import subprocess

from conftest import ROOT


def test_the_jvms_own_warnings_stay_out_of_the_data():
    # The JVM warns of this unless the machine has set large pages aside.
    options = {"LHSTORE_JAVA_OPTS": "-XX:+UseLargePages"}
    run = subprocess.run([ROOT / "bin/lhstore", "--version"], env=os.environ | options, capture_output=True, check=True)
    assert re.fullmatch(rb"lhstore [\d.]+\n", run.stdout)
