# An empty option consumed the next one

**Found by** an independent tester (a model), libraries.

**How it showed.** `--reason= --attempt=2` resolved attempt 1.

**Cause.** CLI11 reads `--name=` as `--name`, and takes any next argument for the value.

**Fix.** Both programs use `parse_command_line`, which splits `--name=` in two. That alone would leave the unquoted `--reason
$NOTE --attempt=2`, so a separate value that starts with `--` is refused. Empty values are refused unless the option declares
them: `--config ""` selected the default cluster, and `task list --group ""` and `task show SITE ""` listed every task.

**Tests.** `tests/system/test_cli_requests.py`, `tests/cases/libraries/empty_option_consumes_next.py`.

**Cost.** A script that passes an empty value for a default must omit the option.
