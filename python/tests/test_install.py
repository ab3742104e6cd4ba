import os
import re
import shutil
import subprocess
import sys

from conftest import ROOT


def test_the_readme_example_runs_after_an_install_from_a_git_url(tmp_path, cluster):
    source, installed = tmp_path / "source", tmp_path / "installed"
    for folder in ("python", "protocol/src/main/proto"):
        shutil.copytree(ROOT / folder, source / folder)
    git = ["git", "-C", source, "-c", "user.name=test", "-c", "user.email=test@example.org"]
    for command in ("init --quiet", "add .", "commit --quiet --no-gpg-sign --message source"):
        subprocess.run([*git, *command.split()], check=True)
    pip = [sys.executable, "-m", "pip", "install", "--no-build-isolation", "--no-index", "--no-deps"]
    subprocess.run([*pip, "--target", installed, f"git+{source.as_uri()}#subdirectory=python"], check=True)

    example = re.search(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)[1]
    program = example.replace("127.0.0.1:7400", cluster.addresses)
    output = subprocess.check_output([sys.executable, "-c", program], env=os.environ | {"PYTHONPATH": str(installed)})
    assert output == b"1 links\n"
    assert (installed / "lhstore/py.typed").exists()
