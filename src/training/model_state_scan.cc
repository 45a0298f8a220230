#include "training/model_state_scan.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <climits>

#include "common/error.h"

namespace halograph {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// Parsing expands these bytes up to a hundredfold.
constexpr size_t kMaxScalarBytes = size_t{64} << 10;
// A record with a partition map takes bytes for every shard.
constexpr size_t kMaxRecordBytes = size_t{1} << 20;
constexpr size_t kMaxReplayMapBytes = size_t{64} << 20;
// The leader keeps the metrics of up to 1,000 records of every job.
constexpr size_t kMaxMetricBytes = size_t{4} << 10;

void require_well_formed(bool is_well_formed) {
  if (!is_well_formed) {
    throw_error(ErrorCode::kInvalidArgument, "the model state is not a valid ModelState");
  }
}

void require_size(std::string_view name, size_t byte_count, size_t max_byte_count) {
  if (byte_count > max_byte_count) {
    throw_error(ErrorCode::kInvalidArgument, "the model state has {} bytes in {}, expected at most {}",
                byte_count, name, max_byte_count);
  }
}

void require_step(Step step, Step min_step, Step max_step) {
  if (step < min_step || step > max_step) {
    throw_error(ErrorCode::kInvalidArgument, "the model state has a record of step={}, expected {} to {}",
                step, min_step, max_step);
  }
}

bool is_array(const FieldDescriptor& field) {
  return field.type() == FieldDescriptor::TYPE_BYTES ||
         (field.is_repeated() && field.type() == FieldDescriptor::TYPE_FLOAT);
}

bool contains_model_state(const FieldDescriptor& field) {
  return field.message_type() == proto::ModelState::descriptor() ||
         field.message_type() == proto::FinalEvaluationUndo::descriptor();
}

class ModelStateScanner {
 public:
  ModelStateScanner(google::protobuf::io::ZeroCopyInputStream& stream, Step max_step,
                    const StepRecordVisitor& visit_record)
      : input_(&stream), max_step_(std::min<Step>(max_step, INT_MAX)), visit_record_(visit_record) {}

  proto::ModelState scan_state() {
    proto::ModelState state;
    require_well_formed(state.ParseFromString(scan_message(*proto::ModelState::descriptor(), 0)));
    return state;
  }

 private:
  // Returns the serialized fields that are neither skipped nor visited.
  // NOLINTNEXTLINE(misc-no-recursion): the depth is at most 2.
  Bytes scan_message(const google::protobuf::Descriptor& type, int depth) {
    require_well_formed(depth <= 2);
    Bytes scalars;
    {
      google::protobuf::io::StringOutputStream scalar_stream(&scalars);
      CodedOutputStream output(&scalar_stream);
      while (const uint32_t tag = input_.ReadTag()) {
        const int offset = input_.CurrentPosition();
        const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
        if (wire_type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
          require_well_formed(wire_type != WireFormatLite::WIRETYPE_START_GROUP &&
                              WireFormatLite::SkipField(&input_, tag, &output));
          add_scalar_bytes(input_.CurrentPosition() - offset);
          continue;
        }
        int length = 0;
        require_well_formed(input_.ReadVarintSizeAsInt(&length));
        const FieldDescriptor* field = type.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
        if (field != nullptr && depth == 0 && field->number() == proto::ModelState::kHistoryFieldNumber) {
          scan_record(length);
        } else if (field != nullptr && is_array(*field)) {
          skip_array(*field, length);
        } else if (field != nullptr && contains_model_state(*field)) {
          add_scalar_bytes(1);
          const CodedInputStream::Limit limit = input_.PushLimit(length);
          scan_message(*field->message_type(), depth + 1);
          require_well_formed(input_.CheckEntireMessageConsumedAndPopLimit(limit));
        } else {
          add_scalar_bytes(size_t{1} + length);
          WireFormatLite::WriteBytes(WireFormatLite::GetTagFieldNumber(tag), read_bytes(length), &output);
        }
      }
    }
    require_well_formed(input_.ConsumedEntireMessage());
    return scalars;
  }

  void skip_array(const FieldDescriptor& field, int length) {
    if (field.number() == proto::ModelState::kReplayMapsJsonFieldNumber) {
      require_size(field.name(), length, kMaxReplayMapBytes);
    }
    add_scalar_bytes(1);
    require_well_formed(input_.Skip(length));
  }

  void scan_record(int length) {
    require_size("a step record", length, kMaxRecordBytes);
    require_well_formed(record_.ParseFromString(read_bytes(length)));
    require_step(record_.step(), last_step_ + 1, max_step_);
    size_t metric_bytes = 0;
    for (const auto& [key, value] : record_.metrics()) {
      metric_bytes += key.size() + sizeof(value);
    }
    require_size("the metrics of a step", metric_bytes, kMaxMetricBytes);
    last_step_ = record_.step();
    visit_record_(record_);
  }

  Bytes read_bytes(int length) {
    Bytes bytes;
    require_well_formed(input_.ReadString(&bytes, length));
    return bytes;
  }

  void add_scalar_bytes(size_t byte_count) {
    scalar_byte_count_ += byte_count;
    require_size("fields other than its arrays and step records", scalar_byte_count_, kMaxScalarBytes);
  }

  CodedInputStream input_;
  const Step max_step_;
  const StepRecordVisitor& visit_record_;
  proto::StepRecord record_;
  Step last_step_ = 0;
  size_t scalar_byte_count_ = 0;
};

}  // namespace

proto::ModelState scan_model_state(google::protobuf::io::ZeroCopyInputStream& stream, Step max_step,
                                   const StepRecordVisitor& visit_record) {
  return ModelStateScanner(stream, max_step, visit_record).scan_state();
}

void validate_model_state(ByteView model_state) {
  require_size("all", model_state.size(), INT_MAX);
  google::protobuf::io::ArrayInputStream stream(model_state.data(), static_cast<int>(model_state.size()));
  Step last_step = 0;
  const proto::ModelState state =
      scan_model_state(stream, INT_MAX, [&](const proto::StepRecord& record) { last_step = record.step(); });
  if (last_step > 0) {
    require_step(last_step, 1, state.step());
  }
}

}  // namespace halograph
