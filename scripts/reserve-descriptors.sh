# shellcheck shell=bash
# Sourced by the launchers. The JVM would open a file of its own on a closed standard descriptor, and then use it as that stream.
# Input and output are reopened on a directory, so that their use still fails, also through /dev/stdin or /dev/stdout.

if [[ ! -e /dev/fd/2 ]]; then
  exec 2>/dev/null
fi
if [[ ! -e /dev/fd/1 ]]; then
  exec 1</
fi
if [[ ! -e /dev/fd/0 ]]; then
  if [[ ${1:-} == produce ]]; then
    echo "orderbus: standard input is closed" >&2
    exit 2
  fi
  exec 0</
fi
