#pragma once

#include <cstdint>
#include <map>

#include "fleetbrain/result.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {

using RecordCounts = std::map<KeyPrefix, std::uint64_t>;

// Fails if a state with `counts` has fewer records than the totals in its `record` require.
Result<> check_record_counts(const proto::SiteRecord& record, RecordCounts counts);

}  // namespace fleetbrain
