# shellcheck disable=SC2154 # The script that sources this sets $root.
# Sourced by the scripts beside it, after they set $root: finds Java 25 and keeps a checkout's build current.

fail() {
  echo "lhstore: $*" >&2
  exit 2
}

# Reads the JDK's release file, which is much faster than starting a JVM to ask it.
is_java_25() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  [[ ! -f $root/pom.xml || -x $1/bin/javac ]] || return 1
  while read -r line; do
    [[ $line =~ ^JAVA_VERSION=\"25[.\"+-] ]] && return 0
  done <"$1/release"
  return 1
}

find_java() {
  local home on_path
  on_path=$(command -v java) && on_path=$(readlink -f "$on_path")
  for home in "$root/runtime" "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${CONDA_PREFIX:-}"/lib/jvm; do
    if is_java_25 "$home"; then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

require_java() {
  find_java || fail "no JDK 25 found: install one (apt install openjdk-25-jdk-headless, or from https://adoptium.net) or set JAVA_HOME"
}

maven() {
  command -v mvn >/dev/null || fail "building needs Maven 3.8 or later: install it (apt install maven)"
  (cd "$root" && mvn --batch-mode --no-transfer-progress "$@" </dev/null 9>&-)
}

# Copies the checkout into the folder $1, without what has been built.
copy_sources() {
  git -C "$root" ls-files -z --cached --others --exclude-standard | tar -C "$root" --null --ignore-failed-read -T - -c | tar -C "$1" -x
}

# One Maven run at a time in a checkout. The lock lasts until the calling shell ends.
lock_build() {
  mkdir -p "$root/build"
  exec 9>"$root/build/lock"
  flock 9
}

# A folder's time changes when a file in it is deleted or renamed, so those count too.
changed_since_build() {
  [[ ! -e $root/build/current/stamp || -n $(find "$@" -newer "$root/build/current/stamp" -print -quit 2>/dev/null) ]]
}

is_stale() {
  changed_since_build "$root"/pom.xml "$root"/{protocol,transport,client,backup,raft,core,storage,server,checker,bench,cli}/{pom.xml,src/main}
}

# Each build gets a folder of its own that never changes, so a rebuild can't replace jars under a running node.
build_if_stale() (
  is_stale || exit 0
  lock_build
  is_stale || exit 0
  echo "lhstore: building (the first build also downloads libraries)" >&2
  next=$(mktemp -d "$root/build/jars.XXXXXX")
  chmod 755 "$next"
  touch "$next/stamp"
  # protoc leaves the classes of deleted messages behind.
  if changed_since_build "$root/protocol/src/main/proto"; then rm -rf "$root/protocol/target"; fi
  # The jars of another version would be taken along.
  if changed_since_build "$root"/pom.xml "$root"/*/pom.xml; then rm -rf "$root/cli/target/lib"; fi
  rm -f "$root"/cli/target/lib/lhstore-*.jar
  if ! maven --quiet -Dquick -Dmaven.test.skip --threads 2 --projects cli --also-make package >"$root/build/log" 2>&1; then
    rm -rf "$next"
    head -n 30 "$root/build/log" >&2
    fail "the build failed: see $root/build/log"
  fi
  for jar in "$root"/cli/target/lib/*.jar; do
    [[ ${jar##*/} == lhstore-* ]] || ln "$jar" "$next/"
  done
  cp "$root"/cli/target/lib/lhstore-*.jar "$root/cli/target/lhstore.jar" "$next/"
  ln -sfn "${next##*/}" "$root/build/next"
  mv -T "$root/build/next" "$root/build/current"
  find "$root/build" -maxdepth 1 -name 'jars.*' -mtime +7 -exec rm -rf {} +
)

# Builds the lab beside the current build, and sets $lab to its folder of jars.
build_lab() {
  build_if_stale
  lab=$(readlink -f "$root/build/current")/lab
  (
    lock_build
    [[ -e $lab/stamp && -z $(find "$root"/lab/{pom.xml,src/main} -newer "$lab/stamp" -print -quit) ]] && exit
    rm -rf "$lab" "$root/lab/target/lib"
    maven --quiet -Dquick -Dmaven.test.skip --projects lab --also-make package >"$root/build/log" 2>&1 ||
      fail "the build failed: see $root/build/log"
    cp -r "$root/lab/target/lib" "$lab"
    cp "$root/lab/target/lhstore-lab.jar" "$lab"
    touch "$lab/stamp"
  )
}

# Sets $python. The first call installs it with its tools: from conda-forge if there is micromamba, and else from PyPI.
require_python() {
  local tools=$root/build/python packages=(protobuf lz4 zstandard google-crc32c grpcio-tools setuptools pip pytest pytest-xdist gevent)
  python=$tools/bin/python
  mkdir -p "$root/build"
  (
    flock 8
    [[ -e $tools/complete && $(<"$tools/complete") == "xxhash ${packages[*]}" ]] && exit
    rm -rf "$tools"
    if command -v micromamba >/dev/null; then
      micromamba create -q -y -p "$tools" -c conda-forge python=3.12 python-build python-xxhash "${packages[@]}"
    else
      python3 -m venv "$tools" || fail "the Python package's tests need Python 3.11 or later, with venv"
      "$python" -m pip install --quiet build xxhash "${packages[@]}"
    fi
    echo "xxhash ${packages[*]}" >"$tools/complete"
  ) 8>"$tools.lock"
}
