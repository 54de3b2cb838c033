# shellcheck shell=bash
# What the launchers of a checkout and of a package share.

fail() {
  echo "dunlin: $*" >&2
  exit 1
}

has() { command -v "$1" >/dev/null; }

# Exports the JAVA_HOME of a JDK 25. Maven must run on it too.
find_jdk() {
  local on_path='' home
  if has javac; then on_path=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")"); fi
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if [[ -x $home/bin/javac ]] && grep -qs '^JAVA_VERSION="25[".]' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  fail "found no JDK 25. Install one (from https://adoptium.net, or the package" \
    "openjdk-25-jdk or openjdk@25), or point JAVA_HOME at yours."
}

# Names the code cache for these jars, this JDK and these options, if there is a place for it.
code_cache() {
  local jars=$1 folder=${DUNLIN_CACHE:-${CACHE_DIRECTORY:-}} key
  if [[ -z $folder && -w $jars ]]; then folder=$jars; fi
  if [[ -z $folder && -n ${HOME:-} ]]; then folder=$HOME/.cache/dunlin; fi
  if [[ -z $folder || $folder == off ]]; then return; fi
  key=$({
    cat "$JAVA_HOME/release"
    date -r "$jars/dunlin.jar" +%s
    echo "$jars ${DUNLIN_JAVA_OPTIONS:-}"
  } | cksum)
  echo "$folder/node-${key%% *}.aot"
}

# Replaces the shell with the command. The first argument is the folder of its jars.
launch() {
  local jars=$1 options=(--enable-native-access=ALL-UNNAMED) extra cache
  shift
  if [[ ${1:-} == node || ${1:-} == warm ]]; then
    cache=$(code_cache "$jars")
    options=("@$jars/node-jvm.options" -XX:MaxRAMPercentage=70 "-Ddunlin.codeCache=$cache")
    if [[ $1 == node && -f $cache ]]; then
      options+=("-XX:AOTCache=$cache" -XX:+AOTCompileEagerly)
    fi
  fi
  # Ctrl-C also ends the program that feeds a pipe, and the pipe's end must not pass for the data's.
  # The JVM would act on the signal in another thread, later. With -Xrs the kernel ends it at once.
  if [[ ${1:-} == sql && ! -t 0 ]]; then options+=(-Xrs); fi
  # The JVM creates this file if the heap runs out: see node-jvm.options.
  local argument before=
  for argument in "$@"; do
    if [[ $before == --dir || $argument == --dir=* ]]; then
      export DUNLIN_OUT_OF_MEMORY_FILE=${argument#--dir=}/out-of-memory
    fi
    before=$argument
  done
  # With no locale, as under cron, the JVM would read arguments and file names as ASCII.
  if [[ $(locale charmap 2>/dev/null) == ANSI_X3.4-1968 ]]; then export LC_ALL=C.UTF-8; fi
  read -r -a extra <<<"${DUNLIN_JAVA_OPTIONS:-}"
  exec "$JAVA_HOME/bin/java" "${options[@]}" ${extra[@]+"${extra[@]}"} -jar "$jars/dunlin.jar" "$@"
}
