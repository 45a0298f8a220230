#include "training/quorum/group_estimator.h"

#include <algorithm>
#include <array>

namespace halograph {
namespace {

// Settling at once doubles the predictions' error at short periods, at which Adam oscillates. That slows
// training (journal/training-lag.md).
constexpr float kResidualSharePerUpdate = 0.125F;

// Adds `factor` times the elements [begin, end) of `terms`. Blocks of a constant size are vectorized.
void add_scaled(std::span<const float> terms, float factor, std::span<float> sums, size_t begin, size_t end) {
  std::array<float, 16> block;
  for (; begin + block.size() <= end; begin += block.size()) {
    std::copy_n(&terms[begin], block.size(), block.begin());
    for (size_t lane = 0; lane < block.size(); ++lane) {
      sums[begin + lane] += factor * block[lane];
    }
  }
  for (; begin < end; ++begin) {
    sums[begin] += factor * terms[begin];
  }
}

}  // namespace

ValueSegments ValueSegments::select_slice(size_t offset, size_t count) const {
  const auto get_slice_index = [&](size_t index) {
    return std::clamp(index, offset, offset + count) - offset;
  };
  return {get_slice_index(settled_end), get_slice_index(predicted_end), get_slice_index(deferred_end)};
}

GroupEstimator::GroupEstimator(ValueSegments segments, std::span<const double> member_weights)
    : segments_(segments), residual_(segments.settled_end) {
  for (const double weight : member_weights) {
    members_.push_back({weight});
  }
}

void GroupEstimator::settle_pass(const MemberPass& pass, std::span<float> sums) {
  Member& member = members_[pass.member_index];
  const auto entry = member.predictions.find(pass.step);
  check_invariant(entry != member.predictions.end(), "a late pass was predicted and is not settled yet");
  Prediction& prediction = entry->second;
  add_scaled(pass.values, -1, prediction.values, 0, segments_.settled_end);
  add_scaled(prediction.values, -1, residual_, 0, segments_.settled_end);
  add_scaled(pass.values, 1, sums, segments_.predicted_end, segments_.deferred_end);
  member.values = std::move(prediction.later_change);
  add_scaled(pass.values, 1, member.values, 0, segments_.predicted_end);
  member.predictions.erase(member.predictions.begin(), std::next(entry));
}

void GroupEstimator::transfer_residual(float share, std::span<float> sums) {
  add_scaled(residual_, share, sums, 0, residual_.size());
  add_scaled(residual_, -share, residual_, 0, residual_.size());
}

void GroupEstimator::predict_late_members(Step step, std::span<const std::span<const float>> current_values) {
  const size_t count = segments_.predicted_end;
  std::vector<float> change(count);
  double current_weight = 0;
  for (size_t index = 0; index < members_.size(); ++index) {
    check_invariant(members_[index].values.size() == count, "every member is on time in the first update");
    if (!current_values[index].empty()) {
      add_scaled(current_values[index], 1, change, 0, count);
      add_scaled(members_[index].values, -1, change, 0, count);
      current_weight += members_[index].weight;
    }
  }
  for (size_t index = 0; index < members_.size(); ++index) {
    if (Member& member = members_[index]; current_values[index].empty()) {
      const auto share = static_cast<float>(current_weight > 0 ? member.weight / current_weight : 0);
      add_scaled(change, share, member.values, 0, count);
      for (auto& [earlier_step, prediction] : member.predictions) {
        add_scaled(change, share, prediction.later_change, 0, count);
      }
      member.predictions[step] = {member.values, std::vector<float>(count)};
    }
  }
}

std::vector<float> GroupEstimator::estimate_sums(Step step, std::span<const MemberPass> passes) {
  std::vector<float> sums(segments_.deferred_end);
  std::vector<std::span<const float>> current_values(members_.size());
  for (const MemberPass& pass : passes) {
    check_invariant(pass.values.size() >= segments_.deferred_end, "a pass has every segment");
    if (pass.step < step) {
      settle_pass(pass, sums);
    } else {
      current_values[pass.member_index] = pass.values;
      sums.resize(std::max(sums.size(), pass.values.size()));
    }
  }
  if (std::ranges::any_of(current_values, std::ranges::empty)) {
    predict_late_members(step, current_values);
    transfer_residual(kResidualSharePerUpdate, sums);
  } else {
    transfer_residual(1, sums);
  }
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    if (const std::span<const float> values = current_values[index]; values.empty()) {
      add_scaled(member.values, 1, sums, 0, segments_.predicted_end);
    } else {
      add_scaled(values, 1, sums, 0, values.size());
      member.values.assign(values.data(), values.data() + segments_.predicted_end);
      member.predictions.clear();
    }
  }
  return sums;
}

void GroupEstimator::save_state(ByteWriter& writer) const {
  writer.write_sized(residual_);
  for (const Member& member : members_) {
    writer.write_sized(member.values);
    writer.write_varint(member.predictions.size());
    for (const auto& [step, prediction] : member.predictions) {
      writer.write_value(step);
      writer.write_sized(prediction.values);
      writer.write_sized(prediction.later_change);
    }
  }
}

void GroupEstimator::restore_state(ByteReader& reader) {
  reader.read_sized_into(std::span(residual_));
  const auto read_values = [&] {
    std::vector<float> values(segments_.predicted_end);
    reader.read_sized_into(std::span(values));
    return values;
  };
  for (Member& member : members_) {
    member.values = read_values();
    for (uint64_t remaining_count = reader.read_varint(); remaining_count > 0; --remaining_count) {
      const auto step = reader.read_value<Step>();
      member.predictions[step] = {read_values(), read_values()};
    }
  }
}

}  // namespace halograph
