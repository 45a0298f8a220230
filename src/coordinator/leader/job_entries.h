// Splits a job's record and manifests into a small entry and segments that rarely change.
//
// etcd keeps its last 5,000 to 6,000 transactions in memory, whatever their size. So a checkpoint must not
// write the partition map, the events and the list of history pieces again. See journal/etcd-supervisor.md.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "common/bytes.h"
#include "metadata.pb.h"

namespace halograph {

struct SplitEntry {
  proto::JobEntry entry;
  // By checksum, at most 15.
  std::map<std::string, Bytes> segments;
};

SplitEntry split_job_record(proto::JobRecord record);
SplitEntry split_manifest(proto::Manifest manifest);

using SegmentReader = std::function<ByteView(const std::string& checksum)>;

// The inverses, except that a manifest's history pieces then follow its other pieces. Throw kCorruption.
proto::JobRecord join_job_record(const proto::JobEntry& entry, const SegmentReader& read_segment);
proto::Manifest join_manifest(const proto::JobEntry& entry, const SegmentReader& read_segment);

}  // namespace halograph
