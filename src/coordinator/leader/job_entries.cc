// Protobuf parses concatenated messages as their merge, so each segment is a message with some of the fields.
#include "coordinator/leader/job_entries.h"

#include "checkpoint/piece_file.h"
#include "common/checksum.h"
#include "common/error.h"
#include "training/model_state.h"

namespace halograph {
namespace {

// Below this, a key and a checksum would take more bytes than the segment.
constexpr size_t kMinSharedSegmentBytes = 128;
// A new event changes the last segment of events, and one more once old events are dropped.
constexpr uint64_t kSegmentEventCount = 25;
constexpr size_t kMaxRecordSegmentCount = 12;

class SegmentListWriter {
 public:
  SegmentListWriter(proto::SegmentList& list, std::map<std::string, Bytes>& segments)
      : list_(list), segments_(segments) {}

  void add_inline_segment(const google::protobuf::MessageLite& fields) {
    list_.add_segments()->set_data(serialize_message(fields));
  }

  // Clears `fields`.
  void add_shared_segment(google::protobuf::MessageLite& fields) {
    if (Bytes data = serialize_message(fields); data.size() >= kMinSharedSegmentBytes) {
      const std::string checksum = compute_checksum(data);
      list_.add_segments()->set_checksum(checksum);
      segments_[checksum] = std::move(data);
    } else if (!data.empty()) {
      add_inline_segment(fields);
    }
    fields.Clear();
  }

 private:
  proto::SegmentList& list_;
  std::map<std::string, Bytes>& segments_;
};

template <typename Message>
Message parse_segments(const Bytes& data) {
  Message message;
  if (!message.ParseFromString(data)) {
    throw_error(ErrorCode::kCorruption, "{} bytes of metadata are not a valid {}", data.size(),
                message.GetTypeName());
  }
  return message;
}

Bytes concatenate_segments(const proto::SegmentList& list, const SegmentReader& read_segment) {
  Bytes data;
  for (const proto::SegmentList::Segment& segment : list.segments()) {
    data += segment.has_checksum() ? read_segment(segment.checksum()) : ByteView(segment.data());
  }
  return data;
}

}  // namespace

SplitEntry split_job_record(proto::JobRecord record) {
  SplitEntry split;
  SegmentListWriter writer(*split.entry.mutable_job_record(), split.segments);
  proto::JobRecord fields;
  fields.mutable_dataset_info_json()->swap(*record.mutable_dataset_info_json());
  fields.mutable_config_json()->swap(*record.mutable_config_json());
  writer.add_shared_segment(fields);
  fields.set_allocated_layout(record.release_layout());
  fields.mutable_replay_segments()->Swap(record.mutable_replay_segments());
  writer.add_shared_segment(fields);
  fields.mutable_members()->Swap(record.mutable_members());
  writer.add_shared_segment(fields);
  // A job that is not running gets few events, and a new leader reads every key.
  for (proto::JobEvent& event : *record.mutable_events()) {
    if (record.is_generation_running() && event.index() % kSegmentEventCount == 0 &&
        split.segments.size() < kMaxRecordSegmentCount) {
      writer.add_shared_segment(fields);
    }
    *fields.add_events() = std::move(event);
  }
  writer.add_shared_segment(fields);
  record.clear_events();
  writer.add_inline_segment(record);
  return split;
}

SplitEntry split_manifest(proto::Manifest manifest) {
  SplitEntry split;
  SegmentListWriter writer(*split.entry.mutable_manifest(), split.segments);
  proto::Manifest fields;
  fields.set_allocated_partition_map(manifest.release_partition_map());
  fields.mutable_config_json()->swap(*manifest.mutable_config_json());
  writer.add_shared_segment(fields);
  google::protobuf::RepeatedPtrField<proto::Piece> pieces;
  pieces.Swap(manifest.mutable_pieces());
  for (proto::Piece& piece : pieces) {
    *(is_history_piece(piece) ? fields : manifest).add_pieces() = std::move(piece);
  }
  writer.add_inline_segment(manifest);
  writer.add_shared_segment(fields);
  return split;
}

proto::JobRecord join_job_record(const proto::JobEntry& entry, const SegmentReader& read_segment) {
  return parse_segments<proto::JobRecord>(concatenate_segments(entry.job_record(), read_segment));
}

proto::Manifest join_manifest(const proto::JobEntry& entry, const SegmentReader& read_segment) {
  // Up to release 0.3.0, the entry also has a record. The reader must learn its segments to delete them.
  concatenate_segments(entry.job_record(), read_segment);
  return parse_segments<proto::Manifest>(concatenate_segments(entry.manifest(), read_segment));
}

}  // namespace halograph
