#!/usr/bin/env bash
# Checks formatting, file sizes, dependencies between directories, Python, shell and, with
# clang-tidy, all C++.
# Usage: lint.sh [--no-clang-tidy]
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh scripts/{sdk_,,ci_}packages.txt
readonly max_file_lines=500

# Prints the files that match the patterns, with new ones and without deleted ones.
list_files() {
  git ls-files --cached --others --exclude-standard -- "$@" |
    while IFS= read -r path; do [[ ! -f $path ]] || echo "$path"; done
}

check_format() { list_files '*.cpp' '*.h' | xargs clang-format-14 --dry-run --Werror; }

check_file_sizes() {
  list_files '*.cpp' '*.h' '*.py' '*.js' '*.sh' '*.proto' '*.pml' | xargs wc --lines |
    awk -v limit="$max_file_lines" '$2 != "total" && $1 > limit {
      print $2 ": " $1 " lines exceed the limit of " limit; status = 1 } END { exit status }'
}

check_shell() { list_files '*.sh' .ci/run | xargs shellcheck --external-sources; }

check_python_style() { list_files '*.py' '*.pyi' | xargs /usr/bin/python3 -m flake8; }

# Programs in different directories may share a module name, so each directory is checked alone.
check_python_types() {
  local directory status=0
  while IFS= read -r directory; do
    list_files ":(glob)$directory/*.py" | xargs /usr/bin/python3 -m mypy || status=1
  done < <(list_files '*.py' ':!:tests/*' ':!:*/tests/*' | xargs dirname | sort --unique)
  return "$status"
}

# Debian's ESLint needs NODE_PATH under a Node.js from another source.
check_javascript() { tsc --project web && NODE_PATH=/usr/share/nodejs eslint --format unix web; }

check_openapi() { scripts/redocly.sh lint --format stylish docs/openapi.yaml; }

failures=()
check_format || failures+=(clang-format)
check_file_sizes || failures+=(file-size)
scripts/check_dependencies.py || failures+=(dependencies)
scripts/check_documents.py || failures+=(documents)
check_shell || failures+=(shellcheck)
check_python_style || failures+=(flake8)
check_python_types || failures+=(mypy)
check_javascript || failures+=(javascript)
check_openapi || failures+=(redocly)
[[ ${1:-} == --no-clang-tidy ]] || scripts/run_clang_tidy.py || failures+=(clang-tidy)
echo "lint.sh: failed checks: ${failures[*]:-none}"
((${#failures[@]} == 0))
