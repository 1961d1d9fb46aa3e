# shellcheck shell=bash
# Sourced by the launchers. The JVM would open a file of its own on a closed standard descriptor, and then use it as that stream.
# Input and output are reopened in the opposite direction, so that their use still fails.

if [[ ! -e /dev/fd/2 ]]; then
  exec 2>/dev/null
fi
if [[ ! -e /dev/fd/1 ]]; then
  exec 1</dev/null
fi
if [[ ! -e /dev/fd/0 ]]; then
  if [[ ${1:-} == produce ]]; then
    echo "orderbus: standard input is closed" >&2
    exit 2
  fi
  exec 0>/dev/null
fi
