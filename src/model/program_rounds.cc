#include "model/program_rounds.h"

#include <algorithm>
#include <utility>

namespace halograph {

using program::Opcode;

// A point's first exchange belongs to the forward pass, in whichever direction it travels, and the others to
// its derivative. That of a maximum compares it with its candidates for equality.
ProgramRounds::ProgramRounds(const program::ValueGraph& graph, const program::Schedule& schedule,
                             FreshBoundary& boundary)
    : boundary_(boundary) {
  if (boundary.has_exact_rows()) {
    return;
  }
  std::map<int64_t, RowContent> derivative_contents;  // by point
  for (const program::Stage& stage : schedule.stages) {
    const program::Value& value = graph[stage.instructions[0].value];
    const bool has_maxima = value.opcode == Opcode::kReturnMaxima;
    if (!has_maxima && value.opcode != Opcode::kFetchHalo && value.opcode != Opcode::kReturnSums) {
      continue;
    }
    if (const auto entry = exchanges_.find(&value); entry != exchanges_.end()) {
      entry->second.is_repeated = true;
      continue;
    }
    const auto [point, is_first] = derivative_contents.emplace(
        value.get_integer(0), has_maxima ? RowContent::kExactValues : RowContent::kGradients);
    exchanges_[&value].content = is_first && !has_maxima ? RowContent::kEmbeddings : point->second;
  }
}

FreshBoundary& ProgramRounds::select_value(const program::Value& value) {
  if (boundary_.has_exact_rows()) {
    return boundary_;
  }
  exchange_ = &exchanges_.at(&value);
  return *this;
}

void ProgramRounds::start_round(const FreshRound& round) {
  width_ = round.width;
  if (exchange_->is_finished) {
    return;
  }
  if (exchange_->is_repeated) {
    exchange_->received_rows = Matrix(ElementType::kFloat32, round.received_offsets.back(), round.width);
  }
  FreshRound classified_round = round;
  classified_round.content = exchange_->content;
  boundary_.start_round(classified_round);
}

void ProgramRounds::write_rows(std::span<const uint32_t> slots, const MatrixView& rows) {
  if (!exchange_->is_finished) {
    boundary_.write_rows(slots, rows);
  }
}

void ProgramRounds::send_rows() {
  if (!exchange_->is_finished) {
    boundary_.send_rows();
  }
}

void ProgramRounds::wait_for_rows() {
  if (!exchange_->is_finished) {
    boundary_.wait_for_rows();
  }
}

void ProgramRounds::read_rows(std::span<const uint32_t> slots, const MatrixView& rows) {
  if (!exchange_->is_finished) {
    boundary_.read_rows(slots, rows);
  }
  for (size_t index = 0; index < slots.size() && exchange_->is_repeated; ++index) {
    if (slots[index] != kNoSlot) {
      float* kept_row = exchange_->received_rows.get_view().get_row(slots[index]);
      exchange_->is_finished ? std::copy_n(kept_row, width_, rows.get_row(index))
                             : std::copy_n(rows.get_row(index), width_, kept_row);
    }
  }
}

void ProgramRounds::finish_round() {
  if (!std::exchange(exchange_->is_finished, true)) {
    boundary_.finish_round();
  }
}

}  // namespace halograph
