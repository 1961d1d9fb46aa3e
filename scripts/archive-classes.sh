# shellcheck shell=bash
# Sourced by the launchers, which set class_path and class_archive.

# Writes the class data archive with which servers start; see journal/restart.md. The JVM ignores, with a warning, an archive
# that is damaged or was made for another JDK or other jars. Runs in a subshell, for its trap.
archive_classes() (
  if (($# > 0)); then
    echo "Usage: orderbus archive-classes"
    echo "Write $class_archive, with which servers start faster."
    [[ $1 == -h || $1 == --help ]] && exit 0 || exit 2
  fi
  directory=$(mktemp -d "$class_archive.XXXXXX")
  trap 'rm -rf "$directory"' EXIT
  # An archive is valid only for the servers' object layout.
  java=("$JAVA_HOME/bin/java" -XX:+UseZGC -XX:+UseCompactObjectHeaders -Xmx1g --enable-native-access=ALL-UNNAMED -cp "$class_path")
  "${java[@]}" --sun-misc-unsafe-memory-access=allow -XX:TieredStopAtLevel=1 "-XX:DumpLoadedClassList=$directory/classes.txt" \
    io.orderbus.cli.ServerClassLoading
  # It would warn of each class that cannot be archived, such as those of signed jars.
  "${java[@]}" -Xshare:dump -Xlog:disable -Xlog:all=error:stderr "-XX:SharedClassListFile=$directory/classes.txt" \
    "-XX:SharedArchiveFile=$directory/classes.jsa"
  chmod 644 "$directory/classes.jsa"
  mv -f "$directory/classes.jsa" "$class_archive"
  echo "Wrote $class_archive. Repeat this after each update of Java."
)
