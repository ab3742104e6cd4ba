import os
import re
import shutil
import subprocess
import zipfile
from pathlib import Path

import pytest
from conftest import ROOT


def test_the_jvms_own_warnings_stay_out_of_the_data():
    # The JVM warns of this unless the machine has set large pages aside.
    options = {"LHSTORE_JAVA_OPTS": "-XX:+UseLargePages"}
    run = subprocess.run([ROOT / "bin/lhstore", "--version"], env=os.environ | options, capture_output=True, check=True)
    assert re.fullmatch(rb"lhstore [\d.]+\n", run.stdout)


def launch(*arguments: object, root: Path = ROOT, **environment: str) -> subprocess.CompletedProcess[str]:
    command = [root / "bin/lhstore", *map(str, arguments)]
    return subprocess.run(command, env=os.environ | environment, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("variable", ["JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"])
def test_options_for_all_java_programs_give_only_their_properties(variable: str, tmp_path: Path) -> None:
    hosts = tmp_path / 'my "hosts" #1\\n'
    hosts.write_text("127.0.1.1 db1.test\n")
    options = {variable: f"-XX:+UseZGC\t-Xms64g -Xmx4m -javaagent:missing.jar -Djdk.net.hosts.file='{hosts}' -ea"}

    version = launch("--version", **options)
    assert (version.returncode, version.stderr) == (0, "")

    node = launch("node", "--data", tmp_path, "--listen", "db1.test:7400", **options)
    warning, refusal = node.stderr.splitlines()
    assert "db1.test is the loopback address 127.0.1.1" in warning
    assert "not an lhstore data folder" in refusal


@pytest.mark.parametrize("command", ["get row", "node --data unused"])
@pytest.mark.parametrize("options", ["-XX:+NoSuchOption", "-Xmx1k", "-Xmx900t", "-javaagent:missing.jar"])
def test_a_jvm_that_cannot_start_is_neither_not_found_nor_bad_usage(command: str, options: str) -> None:
    run = launch(*command.split(), LHSTORE_JAVA_OPTS=options)
    assert (run.returncode, run.stdout) == (5, "")
    assert re.fullmatch(r"lhstore: the JVM can't start: .+\n", run.stderr)


@pytest.mark.parametrize("missing", ["JDK 25", "lhstore.jar", "common.sh"])
def test_nor_is_a_broken_install(missing: str, tmp_path: Path) -> None:
    shutil.copytree(ROOT / "bin", tmp_path / "bin")
    common = tmp_path / "bin/common.sh"
    if missing == "JDK 25":
        common.write_text(common.read_text() + "is_java_25() { false; }\n")
    elif missing == "common.sh":
        common.unlink()
    run = launch("get", "row", root=tmp_path)
    assert run.returncode == 5
    assert missing in run.stderr


@pytest.mark.parametrize("damage", ["cut short", "Main.class", "DemoCommand.class"])
def test_nor_is_a_corrupt_jar(damage: str, tmp_path: Path) -> None:
    shutil.copytree(ROOT / "bin", tmp_path / "bin")
    assert launch("--version").returncode == 0
    shutil.copytree(ROOT / "build/current", tmp_path / "lib", copy_function=os.symlink)
    jar = tmp_path / "lib/lhstore.jar"
    content = bytearray(jar.read_bytes())
    if damage == "cut short":
        del content[len(content) // 2 :]
    else:
        with zipfile.ZipFile(jar) as archive:
            (entry,) = (e for e in archive.infolist() if re.fullmatch(f"io/lhstore/cli/(.*/)?{damage}", e.filename))
        content[entry.header_offset + 100 : entry.header_offset + 200] = bytes(100)
    jar.unlink()
    jar.write_bytes(content)
    run = launch("--version", root=tmp_path)
    assert (run.returncode, run.stdout) == (5, "")


def test_nor_is_a_full_heap(tmp_path: Path) -> None:
    (tmp_path / "value").write_bytes(bytes(8 << 20))
    run = launch("put", "row", "--file", tmp_path / "value", "--cluster", "127.0.0.1:1", LHSTORE_JAVA_OPTS="-Xmx8m")
    assert run.returncode == 5
    assert "OutOfMemoryError" in run.stderr


def test_a_bad_size_of_memory_is_bad_usage() -> None:
    run = launch("node", "--data", "unused", "--memory", "100MiB")
    assert (run.returncode, run.stderr) == (2, "lhstore: --memory must be at least 512MiB\n")
