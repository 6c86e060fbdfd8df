#include "sim/fuzz/fuzzer.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <map>
#include <memory>
#include <set>

#include "sim/checker/checker.h"
#include "sim/report/report_output.h"
#include "sim/virtual/virtual_run.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/process.h"
#include "support/common/text.h"

namespace fleetbrain::sim {
namespace {

constexpr unsigned kMaxProcessCount = 1024;

// In memory that all processes share.
struct SharedProgress {
  std::atomic<std::uint64_t> next_seed;
  std::atomic<std::uint64_t> seed_count;
  std::atomic<std::uint64_t> failure_count;
  std::array<std::atomic<std::uint64_t>, kMaxProcessCount> current_seeds;
};

using FailureCallback = std::function<void(std::uint64_t seed, const std::string& failure)>;

[[noreturn]] void run_worker(const FuzzOptions& options, const SeedTest& test,
                             const FailureCallback& report_failure, SharedProgress& progress,
                             unsigned worker_index) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const auto timeout_us = options.cpu_timeout / 1us;
  const itimerval timer{.it_value = {timeout_us / 1'000'000, timeout_us % 1'000'000}};
  while (progress.failure_count < options.max_failure_count) {
    const std::uint64_t seed = progress.next_seed++;
    if (seed > options.seeds.last) {
      break;
    }
    progress.current_seeds[worker_index] = seed;
    ++progress.seed_count;
    setitimer(ITIMER_VIRTUAL, &timer, nullptr);
    if (const std::string failure = test(seed); !failure.empty()) {
      ++progress.failure_count;
      report_failure(seed, failure);
    }
  }
  _exit(0);
}

std::string describe_exit(int status) {
  return WIFSIGNALED(status) && WTERMSIG(status) == SIGVTALRM
             ? "the seed exceeded its CPU time limit"
             : "the process ended with " + describe_wait_status(status);
}

}  // namespace

Result<SeedRange> parse_seed_range(std::string_view text) {
  const auto range = parse_integer_range<std::uint64_t>(text);
  if (!range || range->second > INT64_MAX) {
    return Error{fmt::format("seeds must be A or A-B with 0 <= A <= B < 2^63, got \"{}\"", text)};
  }
  return SeedRange{range->first, range->second};
}

Result<Report> simulate_and_check(const Scenario& scenario, unsigned thread_count) {
  MemoryHistory history;
  RETURN_IF_ERROR(run_virtual(scenario, history, thread_count));
  return check_history(scenario, history, thread_count);
}

std::string describe_failure(const Result<Report>& report) {
  if (!report) {
    return report.error().message;
  }
  std::vector<Violation> violations = report->violations;
  std::ranges::stable_sort(violations, {}, [](const Violation& violation) {
    return std::string_view("P3 P1 P6 P7 P5 P2 P8 P4").find(violation.promise);
  });
  std::vector<std::string> findings;
  std::set<std::pair<std::string, std::string>> kinds;
  for (const Violation& violation : violations) {
    std::string kind = violation.message;
    std::erase_if(kind, absl::ascii_isdigit);
    if (kinds.emplace(violation.promise, std::move(kind)).second) {
      findings.push_back(format_violation(violation));
    }
  }
  findings.insert(findings.end(), report->errors.begin(), report->errors.end());
  for (const ExpectationResult& expectation : report->expectations) {
    if (!expectation.is_met) {
      findings.push_back(format_expectation(expectation));
    }
  }
  return fmt::format("{}", fmt::join(findings, " | "));
}

Result<FuzzSummary> fuzz_seeds(const FuzzOptions& options, const SeedTest& test,
                               const FailureCallback& report_failure) {
  CHECK(options.process_count >= 1 && options.process_count <= kMaxProcessCount);
  void* memory = mmap(nullptr, sizeof(SharedProgress), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    return make_system_error("cannot map the fuzzer's shared memory");
  }
  const auto unmap = [](SharedProgress* mapped) { munmap(mapped, sizeof(SharedProgress)); };
  const std::unique_ptr<SharedProgress, decltype(unmap)> progress(
      new (memory) SharedProgress{options.seeds.first}, unmap);
  std::map<pid_t, unsigned> worker_indices;
  const auto start_worker = [&](unsigned worker_index) -> Result<> {
    std::fflush(nullptr);
    const pid_t process_id = fork();
    if (process_id == 0) {
      run_worker(options, test, report_failure, *progress, worker_index);
    }
    worker_indices[process_id] = worker_index;
    return process_id < 0 ? make_system_error("cannot start a fuzzer process") : Result<>{};
  };
  for (unsigned worker_index = 0; worker_index < options.process_count; ++worker_index) {
    RETURN_IF_ERROR(start_worker(worker_index));
  }
  while (!worker_indices.empty()) {
    int status = 0;
    const pid_t process_id = wait(&status);
    if (process_id < 0 && errno != EINTR) {
      return make_system_error("cannot wait for a fuzzer process");
    }
    if (const auto worker = worker_indices.extract(process_id); worker && status != 0) {
      ++progress->failure_count;
      report_failure(progress->current_seeds[worker.mapped()], describe_exit(status));
      RETURN_IF_ERROR(start_worker(worker.mapped()));
    }
  }
  return FuzzSummary{progress->seed_count, progress->failure_count};
}

}  // namespace fleetbrain::sim
