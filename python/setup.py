"""Compiles the project's one schema into the package. A source archive has no schema folder, and brings the result."""

import subprocess
import sys
from pathlib import Path

from setuptools import setup

SCHEMA = Path("../protocol/src/main/proto")
COMPILED = Path("src/lhstore/schema.binpb")

if SCHEMA.is_dir() or not COMPILED.is_file():
    protoc = [sys.executable, "-m", "grpc_tools.protoc", f"--proto_path={SCHEMA}", "--include_imports"]
    subprocess.run([*protoc, f"--descriptor_set_out={COMPILED}", "lhstore/wire.proto"], check=True)

setup()
