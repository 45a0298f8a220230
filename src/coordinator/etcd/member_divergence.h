// Each etcd member evaluates a transaction's comparisons on its own database. After damage to one, members
// with the same log may apply different transactions, while the data of each still matches its checksum.
#pragma once

#include "coordinator/etcd/supervised_member.h"

namespace halograph {

// Whether the members at two client URLs differ in their revision or in a key of the election. The reads are
// linearizable, so a member that only lags does not. Throws if either does not answer.
bool have_members_diverged(SupervisedMember& member, const std::string& first_url,
                           const std::string& second_url);

// Whether `member` has diverged from all other members, and those are intact and have every confirmed commit.
bool should_replace_diverged_member(SupervisedMember& member);

}  // namespace halograph
