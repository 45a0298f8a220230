#include "dataset/prepare/link_grouper.h"

#include <cstring>

#include "common/random.h"
#include "dataset/external/record_spool.h"

namespace halograph {
namespace {

constexpr size_t kWordCount = sizeof(LinkRecord) / sizeof(uint32_t);
constexpr uint32_t kKeysPerBlock = 1 << 13;
constexpr uint32_t kMaxBlockCount = 1 << 18;

uint64_t pack_nodes(const LinkRecord& record) {
  return uint64_t{record.lower_node} << 32 | record.upper_node;
}

}  // namespace

void group_link_records(uint64_t record_count,
                        const std::function<void(const VisitLinkRecords&)>& scan_records,
                        const std::function<void(std::span<const LinkRecord>)>& visit_group,
                        Workspace& workspace) {
  // The sort key is a hash of both nodes, so that a hub makes no block large.
  const uint32_t block_count = std::clamp<uint64_t>(record_count / 2 / kKeysPerBlock, 1, kMaxBlockCount);
  const auto compute_key = [&](const LinkRecord& record) {
    return convert_to_index(mix_bits(pack_nodes(record)), block_count * kKeysPerBlock);
  };
  BlockLayout layout{.max_record_counts = std::vector<uint64_t>(block_count)};
  for (uint32_t block = 1; block <= block_count; ++block) {
    layout.node_offsets.push_back(block * kKeysPerBlock);
  }
  std::vector thread_counts(workspace.get_thread_count(), layout.max_record_counts);
  scan_records([&](std::span<const LinkRecord> records, int thread_index) {
    for (const LinkRecord& record : records) {
      ++thread_counts[thread_index][compute_key(record) / kKeysPerBlock];
    }
  });
  for (const std::vector<uint64_t>& counts : std::exchange(thread_counts, {})) {
    std::ranges::transform(counts, layout.max_record_counts, layout.max_record_counts.begin(), std::plus());
  }

  RecordSpool spool(workspace, std::move(layout), kWordCount);
  scan_records([&](std::span<const LinkRecord> records, int thread_index) {
    for (const LinkRecord& record : records) {
      std::memcpy(spool.add_record(thread_index, compute_key(record)), &record, sizeof(record));
    }
  });
  spool.write_blocks(workspace.create_scratch_file(),
                     [&](const BlockRecords& block, LargeVector<uint32_t>& /*output*/) {
                       std::vector<LinkRecord> records;
                       for (uint32_t key = 0; key < block.get_node_count(); ++key) {
                         records.resize(block.offsets[key + 1] - block.offsets[key]);
                         if (records.empty()) {
                           continue;
                         }
                         std::memcpy(records.data(), block.words + block.offsets[key] * kWordCount,
                                     records.size() * sizeof(LinkRecord));
                         std::ranges::sort(records, {}, [](const LinkRecord& record) {
                           return std::tuple(pack_nodes(record), record.origin, uint64_t{record.row});
                         });
                         for (auto begin = records.begin(); begin != records.end();) {
                           const auto end = std::find_if(begin, records.end(), [&](const LinkRecord& record) {
                             return pack_nodes(record) != pack_nodes(*begin);
                           });
                           visit_group({std::exchange(begin, end), end});
                         }
                       }
                     });
}

}  // namespace halograph
