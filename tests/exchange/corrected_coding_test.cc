#include "exchange/corrected_coding.h"

#include <gmock/gmock.h>

#include <array>
#include <cmath>
#include <deque>
#include <nlohmann/json.hpp>

#include "common/random.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

constexpr uint32_t kCodedWidth = 20;
constexpr uint32_t kStride = pad_column_count(kCodedWidth);
constexpr CorrectionSettings kSettings = {.seed = 1, .tolerance = 0.03, .keyframe_interval = 8};

// Row r drifts at a speed that grows with r, from none on. The columns have different means.
std::vector<float> make_drifting_rows(uint32_t row_count, Step step) {
  std::vector<float> values(size_t{row_count} * kStride);
  for (size_t index = 0; index < values.size(); ++index) {
    if (const size_t column = index % kStride; column < kCodedWidth) {
      const size_t row_index = index / kStride;
      const float speed = 0.05F * static_cast<float>(row_index) / static_cast<float>(row_count);
      values[index] = 0.3F * static_cast<float>(column) + 4 * convert_to_unit_interval(hash_keys(index)) +
                      speed * static_cast<float>(step) * convert_to_unit_interval(hash_keys(index, 1));
    }
  }
  return values;
}

// Index 3 sends `row_count` rows to index 5.
class Link {
 public:
  explicit Link(uint32_t row_count, int thread_count = 1) : offsets_{0, row_count}, pool_(thread_count) {}

  Bytes send_rows(Step step, bool has_gradients = false) {
    sender.start_pass(step, settings, nullptr);
    const MatrixView rows = sender.start_round({0, has_gradients, kCodedWidth, offsets_, kNoOffsets});
    std::ranges::copy(make_drifting_rows(offsets_[1], step), rows.get_row(0));
    return sender.encode_frames()[0];
  }

  std::vector<float> receive_rows(Step step, const Bytes& frame) {
    reader.start_pass(step, settings, &trace_);
    reader.start_round({0, false, kCodedWidth, kNoOffsets, offsets_});
    const MatrixView rows = reader.decode_frames({frame});
    return {rows.get_row(0), rows.get_row(rows.row_count)};
  }

  std::vector<float> transfer_rows(Step step) { return receive_rows(step, send_rows(step)); }

 private:
  static constexpr std::array<uint32_t, 2> kNoOffsets = {0, 0};
  static constexpr std::array<uint32_t, 1> kSender = {3};
  static constexpr std::array<uint32_t, 1> kReader = {5};
  std::array<uint32_t, 2> offsets_;
  ThreadPool pool_;
  RowTrace trace_{[this](std::string_view line) { events.push_back(nlohmann::json::parse(line)); }, 1,
                  kReader[0], kSender};

 public:
  CorrectionSettings settings = kSettings;
  CorrectedCoding sender{kSender[0], kReader, pool_};
  CorrectedCoding reader{kReader[0], kSender, pool_};
  std::vector<nlohmann::json> events;
};

TEST(CorrectedCodingTest, ReportsTheTrueAgeWhichStaysBelowTheKeyframeInterval) {
  constexpr uint32_t kRowCount = 3000;
  for (const Step interval : {1, 4, 8, 64}) {
    Link link(kRowCount);
    link.settings.keyframe_interval = interval;
    std::vector<Step> versions(kRowCount);
    Step max_age = 0;
    for (Step step = 0; step < 70; ++step) {
      link.transfer_rows(step);
      const std::string bitmap = link.events.end()[-2]["corrected_rows"];
      for (size_t row = 0; row < kRowCount; ++row) {
        if (step % interval == 0 ||
            (std::stoi(bitmap.substr(row / 8 * 2, 2), nullptr, 16) >> row % 8 & 1) != 0) {
          versions[row] = step;
        }
      }
      EXPECT_EQ(link.events.back()["oldest_versions"]["3"], std::ranges::min(versions));
      ASSERT_EQ(link.reader.get_max_age(), step - std::ranges::min(versions));
      max_age = std::max(max_age, link.reader.get_max_age());
    }
    EXPECT_LT(max_age, interval);
    EXPECT_GE(max_age, std::min<Step>(interval - 1, 7));
  }
}

TEST(CorrectedCodingTest, TheErrorIsWithinTheToleranceAndAsReported) {
  constexpr uint32_t kRowCount = 3000;
  for (const bool has_gradients : {false, true}) {
    Link link(kRowCount);
    for (Step step = 0; step < 10; ++step) {
      const Bytes frame = link.send_rows(step, has_gradients);
      const std::vector<float> used_rows = link.receive_rows(step, frame);
      const std::vector<float> fresh_rows = make_drifting_rows(kRowCount, step);
      double squared_errors = 0;
      for (size_t index = 0; index < used_rows.size(); ++index) {
        squared_errors +=
            index % kStride < kCodedWidth ? std::pow(used_rows[index] - fresh_rows[index], 2) : 0;
      }
      // The values' mean absolute deviation is 1.
      const double error = std::sqrt(squared_errors / (kRowCount * kCodedWidth));
      const CorrectionSums& sums =
          has_gradients ? link.sender.get_gradient_sums() : link.sender.get_embedding_sums();
      EXPECT_THAT(error / (has_gradients ? 0.3 : 0.03), testing::AllOf(testing::Gt(0.3), testing::Lt(1)));
      EXPECT_NEAR(std::sqrt(sums.squared_errors / sums.value_count) / error, 1, 0.05);
      EXPECT_EQ(sums.bit_count, 8 * frame.size());
      EXPECT_LT(sums.bit_count / sums.value_count, step % 8 == 0 ? 7 : 2.5);
    }
  }
}

TEST(CorrectedCodingTest, FramesDependOnTheSeedButNotOnThreads) {
  Link link(5000);
  Link threaded_link(5000, /*thread_count=*/3);
  Link reseeded_link(5000);
  reseeded_link.settings.seed = 2;
  for (Step step = 0; step < 4; ++step) {
    const Bytes frame = link.send_rows(step);
    EXPECT_TRUE(threaded_link.send_rows(step) == frame);
    EXPECT_FALSE(reseeded_link.send_rows(step) == frame);
    EXPECT_TRUE(threaded_link.receive_rows(step, frame) == link.receive_rows(step, frame));
  }
}

TEST(CorrectedCodingTest, AKeyframeNeedsNoStateAndOtherStepsOnlyTheReadersCaches) {
  Link link(100);
  for (Step step = 0; step < 18; ++step) {
    Link restored_link(100);
    if (step % kSettings.keyframe_interval != 0) {
      Bytes state;
      link.reader.save_received_caches(0, state);
      restored_link.reader.restore_received_caches(0, state);
      restored_link.sender.restore_sent_caches(0, state);
      state.pop_back();
      EXPECT_THAT([&] { Link(100).reader.restore_received_caches(0, state); },
                  throws_error(ErrorCode::kCorruption, "truncated"));
    }
    EXPECT_EQ(restored_link.transfer_rows(step), link.transfer_rows(step));
    EXPECT_EQ(restored_link.reader.get_max_age(), link.reader.get_max_age());
  }
}

// Without their padding.
void append_rows(const MatrixView& rows, std::vector<float>& values) {
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    values.insert(values.end(), rows.get_row(row), rows.get_row(row) + kCodedWidth);
  }
}

// A coding with many neighbors shares its arrays, tasks and buffers between them. The reference has one pair.
TEST(CorrectedCodingTest, EachOfManyPairsDecodesAsItWouldAlone) {
  constexpr uint32_t kReaderIndex = 1000;
  ThreadPool pool(3);
  std::vector<uint32_t> senders;
  std::vector<uint32_t> offsets = {0};
  for (uint32_t sender = 0; sender < 150; ++sender) {
    senders.push_back(sender);
    offsets.push_back(offsets.back() + (sender % 50 == 7 ? 2500 : hash_keys(sender) % 12));
  }
  const std::vector<uint32_t> no_offsets(offsets.size());
  std::deque<CorrectedCoding> sending_codings;
  std::deque<CorrectedCoding> reference_codings;
  for (const uint32_t sender : senders) {
    sending_codings.emplace_back(sender, std::array{kReaderIndex}, pool);
    reference_codings.emplace_back(kReaderIndex, std::array{sender}, pool);
  }
  auto reader = std::make_unique<CorrectedCoding>(kReaderIndex, senders, pool);
  for (Step step = 0; step < 11; ++step) {
    std::vector<Bytes> frames;
    std::vector<float> expected;
    for (const uint32_t sender : senders) {
      const std::array<uint32_t, 2> slots = {0, offsets[sender + 1] - offsets[sender]};
      const std::array<uint32_t, 2> no_slots = {0, 0};
      sending_codings[sender].start_pass(step, kSettings, nullptr);
      std::ranges::copy(
          make_drifting_rows(slots[1], step + sender),
          sending_codings[sender].start_round({0, false, kCodedWidth, slots, no_slots}).get_row(0));
      frames.push_back(sending_codings[sender].encode_frames()[0]);
      reference_codings[sender].start_pass(step, kSettings, nullptr);
      reference_codings[sender].start_round({0, false, kCodedWidth, no_slots, slots});
      append_rows(reference_codings[sender].decode_frames({frames.back()}), expected);
    }
    reader->start_pass(step, kSettings, nullptr);
    reader->start_round({0, false, kCodedWidth, no_offsets, offsets});
    std::vector<float> values;
    append_rows(reader->decode_frames(frames), values);
    ASSERT_TRUE(values == expected) << step;
    if (step % 3 == 1) {
      auto restored_reader = std::make_unique<CorrectedCoding>(kReaderIndex, senders, pool);
      for (const uint32_t sender : senders) {
        Bytes state;
        reader->save_received_caches(sender, state);
        restored_reader->restore_received_caches(sender, state);
      }
      reader = std::move(restored_reader);
    }
  }
}

TEST(CorrectedCodingTest, APassAfterAGapIsAKeyframe) {
  Link link(100);
  link.transfer_rows(1);
  EXPECT_EQ(link.transfer_rows(3), Link(100).transfer_rows(3));
  EXPECT_EQ(link.reader.get_max_age(), 0);
}

TEST(CorrectedCodingTest, RefusesMalformedFrames) {
  constexpr Step kStep = 8;
  const Bytes valid_frame = Link(40).send_rows(kStep);
  std::vector<Bytes> frames = {valid_frame + '\0', Link(40).send_rows(kStep + 8), Link(41).send_rows(kStep)};
  for (size_t size = 0; size < valid_frame.size(); ++size) {
    frames.push_back(valid_frame.substr(0, size));
  }
  // The origins of the previous step and none, then a negative and a huge bound.
  for (const auto& [index, byte] : {std::pair(1, 0), {1, 3}, {3, 0xbf}, {3, 0x7f}}) {
    frames.emplace_back(valid_frame)[index] = static_cast<char>(byte);
  }
  for (const Bytes& frame : frames) {
    EXPECT_THAT([&] { Link(40).receive_rows(kStep, frame); }, throws_error(ErrorCode::kCorruption, ""))
        << "size=" << frame.size();
  }
}

}  // namespace
}  // namespace halograph
