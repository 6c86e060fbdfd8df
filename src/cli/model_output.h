#pragma once

#include "cli/output.h"

// `models` is an array of the responses of GET /v1/sites/{site}/pools/{pool}/model, each with the
// further member "site".
namespace fleetbrain {

// One line for a site's rollout, such as "north: v2 is running in stage 10% and waits for ...".
std::string describe_rollout(const Json& model);
void print_models(const GlobalOptions& options, const Json& models);
// Compares two versions over all sites.
void print_comparison(const GlobalOptions& options, const Json& models, const std::string& baseline,
                      const std::string& candidate);

}  // namespace fleetbrain
