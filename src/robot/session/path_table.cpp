#include "robot/session/path_table.h"

namespace fleetbrain {

void PathTable::select_path(const Endpoint& brain) {
  if (active_.get_brain() != brain) {
    active_.change_brain(brain);
  }
}

}  // namespace fleetbrain
