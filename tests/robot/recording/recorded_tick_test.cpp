#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "robot/recording/message_buffer.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

constexpr int kNoFilterExitStatus = 77;

// Returns the wait status of a child that calls `function`, and is killed by any system call.
int run_without_system_calls(const std::function<void()>& function) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    auto instructions = std::to_array<sock_filter>({
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit_group, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
    });
    const sock_fprog program{instructions.size(), instructions.data()};
    if (prctl(PR_SET_DUMPABLE, 0) != 0 || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) {
      _exit(kNoFilterExitStatus);
    }
    function();
    syscall(SYS_exit_group, 0);
  }
  int status = -1;
  waitpid(child_id, &status, 0);
  return status;
}

using RecordedTickTest = RobotFixture;

// RobotFixture counts the allocations of recorded ticks, in every test.
TEST_F(RecordedTickTest, MakesNoSystemCallEvenIfTheBufferIsFull) {
  cluster.run_for(100ms);
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer maps memory for its trace";
#endif
  const int control_status = run_without_system_calls([] { syscall(SYS_getpid); });
  if (testing::ExitedWithCode(kNoFilterExitStatus)(control_status)) {
    GTEST_SKIP() << "this host or emulator has no seccomp";
  }
  EXPECT_TRUE(WIFSIGNALED(control_status));

  MessageBuffer buffer(make_test_options(), 0);
  const auto run_ticks = [&] {
    std::array positions{cluster.ticks.back().arm_position, kOpenWidth};
    const std::array<double, 2> velocities{};
    for (RobotTime now = cluster.get_time(); buffer.get_dropped_count() == 0; now += 5ms) {
      const TickOutput output = cluster.get_core().compute_command(now, {positions, velocities});
      buffer.add_tick(now, {positions, velocities}, output);
      std::ranges::copy(output.command.positions, positions.begin());
    }
    buffer.add_report("reason");
    buffer.add_outcome(PickOutcome::kFailed);
  };
  EXPECT_EQ(run_without_system_calls(run_ticks), 0);
}

}  // namespace
}  // namespace fleetbrain
