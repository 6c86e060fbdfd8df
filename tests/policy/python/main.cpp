#include <gmock/gmock.h>

#include "policy/python/worker_supervisor.h"

int main(int argument_count, char** arguments) {
  fleetbrain::run_supervisor_if_requested(argument_count, arguments);
  testing::InitGoogleMock(&argument_count, arguments);
  return RUN_ALL_TESTS();
}
