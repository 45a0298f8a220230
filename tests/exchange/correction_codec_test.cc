#include "exchange/correction_codec.h"

#include <gmock/gmock.h>

#include <cfloat>
#include <cmath>
#include <random>
#include <set>

#include "common/random.h"
#include "exchange/correction_symbols.h"
#include "exchange/row_statistics.h"
#include "tests/support/error_matchers.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

constexpr uint32_t kWidths[] = {1, 2, 7, 8, 9, 16, 17, 32, 47, 64, 100, 512};

float widen_bf16(uint16_t value) { return std::bit_cast<float>(uint32_t{value} << 16); }
uint16_t round_to_bf16(float value) { return (std::bit_cast<uint32_t>(value) + 0x8000) >> 16; }

// Fresh and cached rows, whose padding has values that must have no effect.
struct RowCase {
  size_t get_stride() const { return pad_column_count(width); }
  size_t get_row_count() const { return values.size() / get_stride(); }

  uint32_t width = 0;
  float bound = 0;
  std::vector<float> values;
  std::vector<uint16_t> cache;
};

// The residuals' magnitudes run from far below the bound to above 16 bits.
RowCase make_rows(uint32_t width, uint32_t row_count, float bound, uint64_t seed) {
  std::mt19937_64 engine(seed);
  std::normal_distribution<float> normal;
  RowCase rows = {width, bound};
  rows.values.assign(row_count * rows.get_stride(), NAN);
  rows.cache.assign(rows.values.size(), 0x7f80);
  for (size_t row = 0; row < row_count; ++row) {
    const float octave =
        row % 2 == 0 ? -6 + 9 * convert_to_unit_interval(engine()) : 19 * convert_to_unit_interval(engine());
    const float magnitude = bound * std::exp2(octave);
    const uint64_t kind = engine() % 6;
    for (size_t column = 0; column < width; ++column) {
      const size_t index = row * rows.get_stride() + column;
      rows.cache[index] = round_to_bf16(30 * bound * normal(engine));
      const float residuals[] = {normal(engine), normal(engine), 1, -1, column == row % width ? 1.0F : 0, 0};
      rows.values[index] = widen_bf16(rows.cache[index]) + magnitude * residuals[kind];
    }
  }
  return rows;
}

// Gives every third row one special value or only zeros, or a special value in its cache.
RowCase add_special_values(RowCase rows) {
  constexpr float kValues[] = {NAN, INFINITY, -INFINITY, FLT_MAX, -FLT_MAX, FLT_TRUE_MIN, -0.0F};
  for (size_t row = 0; row < rows.get_row_count(); row += 3) {
    const size_t kind = row / 3 % 15;
    const size_t index = row * rows.get_stride() + row % rows.width;
    if (kind < 7) {
      rows.values[index] = kValues[kind];
    } else if (kind < 14) {
      rows.cache[index] = std::bit_cast<uint32_t>(kValues[kind - 7]) >> 16;
    } else {
      std::fill_n(&rows.values[row * rows.get_stride()], rows.width, 0);
    }
  }
  return rows;
}

std::vector<uint32_t> list_bits(const RowCase& rows, const auto& values) {
  std::vector<uint32_t> bits;
  for (size_t index = 0; index < values.size(); ++index) {
    if (index % rows.get_stride() < rows.width) {
      std::memcpy(&bits.emplace_back(), &values[index], sizeof(values[index]));
    }
  }
  return bits;
}

struct Transfer {
  std::vector<uint8_t> symbols;
  std::vector<std::byte> payload;
  std::vector<float> used_values;
  std::vector<uint16_t> sender_cache;
  std::vector<uint16_t> reader_cache;
  double squared_errors = 0;
};

Transfer transfer_rows(const RowCase& rows, uint64_t key) {
  Transfer result = {std::vector<uint8_t>(rows.get_row_count()), {}, rows.values, rows.cache, rows.cache};
  CorrectedRows view = {
      rows.width, rows.bound, key, 0, result.symbols, result.used_values.data(), result.sender_cache.data()};
  auto* payload = reinterpret_cast<std::byte*>(view.values);
  const EncodedRows encoded = encode_corrections(view, payload);
  EXPECT_EQ(validate_symbols(result.symbols, rows.width), encoded.payload_size);
  result.squared_errors = encoded.squared_errors;
  result.payload.assign(payload, payload + encoded.payload_size);
  std::vector<std::byte> padded_payload = result.payload;
  padded_payload.resize(encoded.payload_size + kPayloadSlackBytes, std::byte{0xff});
  view.cache = result.reader_cache.data();
  decode_corrections(view, padded_payload.data());
  return result;
}

uint32_t hash_row(uint64_t key, uint32_t row) {
  uint32_t hash = row * 0x9e3779b9U + static_cast<uint32_t>(key);
  hash = (hash ^ hash >> 16) * 0x7feb352dU + static_cast<uint32_t>(key >> 32);
  hash = (hash ^ hash >> 15) * 0x846ca68bU;
  return hash ^ hash >> 16;
}

// A scalar implementation of docs/design/exchange.md in fp64, which shares no table with the codec.
struct ReferenceRow {
  ReferenceRow(const RowCase& rows, size_t row, uint64_t key) : hash(hash_row(key, row)) {
    for (size_t index = row * rows.get_stride(); residuals.size() < rows.width; ++index) {
      residuals.push_back((double{rows.values[index]} - widen_bf16(rows.cache[index])) / rows.bound);
      peak = std::max(peak, std::abs(residuals.back()));
      energy += residuals.back() * residuals.back() / rows.width;
    }
  }

  // Sets the remaining members from the symbol of a coded row.
  void read_symbol(int symbol) {
    const int shift = symbol < 96 ? 0 : (symbol - 64) / 32;
    const int peak_code = shift == 0 ? symbol - 3 : symbol % 32;
    rounded_peak = std::ldexp(1 + peak_code % 4 / 4.0, peak_code / 4 - 4);
    probability = std::ldexp(1, -shift);
    bits = std::max(2, static_cast<int>(std::ceil(std::log2(1 + rounded_peak / std::sqrt(3)))));
    interval = 2 * rounded_peak / (std::ldexp(1, bits) - 1);
  }

  double get_mean_square_error(double sending_probability) const {
    return (energy + interval * interval / 12) / sending_probability - energy;
  }

  double decode_value(const std::byte* payload, uint32_t column) const {
    int code = 0;
    for (int bit = 0; bit < bits; ++bit) {
      const size_t position = column * bits + bit;
      code |= (std::to_integer<int>(payload[position / 8]) >> position % 8 & 1) << bit;
    }
    const uint32_t counter = hash + column * 0x9e3779b9U;
    const double dither = std::ldexp((counter ^ counter >> 15) * 0x2c1b3c6dU >> 9, -23);
    return (code - dither + 0.5) * interval - rounded_peak;
  }

  uint32_t hash;
  std::vector<double> residuals;
  double peak = 0;
  double energy = 0;
  double rounded_peak = 0;
  double probability = 0;
  int bits = 0;
  double interval = 0;
};

void expect_reference_row(const RowCase& rows, const Transfer& transfer, size_t row,
                          const ReferenceRow& reference, const std::byte* payload) {
  EXPECT_GE(reference.rounded_peak * (1 + 1e-6), reference.peak);
  EXPECT_LE(reference.rounded_peak, std::max(1.2501 * reference.peak, 0.0625));
  EXPECT_LT(reference.hash % 8 % std::lround(1 / reference.probability), 1);
  EXPECT_LE(reference.get_mean_square_error(reference.probability), 1 + 1e-5);
  if (reference.probability > 0.125 && reference.rounded_peak <= 8) {
    EXPECT_GT(reference.get_mean_square_error(reference.probability / 2), 0.97);
  }
  for (uint32_t column = 0; column < rows.width; ++column) {
    const size_t index = row * rows.get_stride() + column;
    const double correction = reference.decode_value(payload, column);
    const double rounding_error = 1e-6 * (reference.peak + 1000);
    ASSERT_NEAR(correction, reference.residuals[column], reference.interval / 2 + rounding_error);
    const double cached = widen_bf16(rows.cache[index]) / rows.bound;
    ASSERT_NEAR(transfer.used_values[index] / rows.bound, cached + correction / reference.probability,
                rounding_error);
    ASSERT_NEAR(widen_bf16(transfer.reader_cache[index]) / rows.bound, cached + correction,
                std::abs(cached + correction) / 255 + rounding_error);
  }
}

TEST(CorrectionCodecTest, AgreesWithAScalarReference) {
  std::set<int> bit_counts;
  std::set<double> probabilities;
  for (const uint32_t width : kWidths) {
    SCOPED_TRACE(width);
    const RowCase rows = make_rows(width, 301, 0.0123F, width);
    const Transfer transfer = transfer_rows(rows, hash_keys(width));
    const std::byte* payload = transfer.payload.data();
    for (size_t row = 0; row < rows.get_row_count(); ++row) {
      ReferenceRow reference(rows, row, hash_keys(width));
      const size_t index = row * rows.get_stride();
      if (const uint8_t symbol = transfer.symbols[row]; symbol == kCachedSymbol) {
        EXPECT_LE(reference.energy, 1);
        EXPECT_NE(reference.hash % 8, 0);
        EXPECT_EQ(transfer.used_values[index], widen_bf16(rows.cache[index]));
      } else if (symbol == kExactSymbol) {
        EXPECT_GT(reference.peak, 98'000);
        EXPECT_EQ(std::memcmp(&transfer.used_values[index], &rows.values[index], width * sizeof(float)), 0);
        payload += width * sizeof(float);
      } else {
        reference.read_symbol(symbol);
        expect_reference_row(rows, transfer, row, reference, payload);
        payload += (reference.bits * width + 7) / 8;
        bit_counts.insert(reference.bits);
        probabilities.insert(reference.probability);
      }
    }
    EXPECT_EQ(payload, transfer.payload.data() + transfer.payload.size());
  }
  EXPECT_EQ(bit_counts.size(), 15);
  EXPECT_EQ(probabilities.size(), 4);
}

TEST(CorrectionCodecTest, GivesTheSameBitsAtBothEndsAndOnEveryInstructionSet) {
  for (const uint32_t width : kWidths) {
    for (const float bound : {0.0F, kMinErrorBound, 0.03F, kMaxErrorBound}) {
      SCOPED_TRACE(fmt::format("width={} bound={}", width, bound));
      RowCase rows = add_special_values(make_rows(width, 99, std::max(bound, kMinErrorBound), width));
      rows.bound = bound;
      const Transfer expected = transfer_rows(rows, 5);
      run_on_each_instruction_set([&] {
        const Transfer transfer = transfer_rows(rows, 5);
        EXPECT_EQ(transfer.symbols, expected.symbols);
        EXPECT_TRUE(transfer.payload == expected.payload);
        EXPECT_EQ(transfer.squared_errors, expected.squared_errors);
        EXPECT_EQ(list_bits(rows, transfer.used_values), list_bits(rows, expected.used_values));
        EXPECT_EQ(list_bits(rows, transfer.sender_cache), list_bits(rows, expected.sender_cache));
        EXPECT_EQ(list_bits(rows, transfer.reader_cache), list_bits(rows, expected.sender_cache));
      });
    }
  }
}

// By value, in units of the bound.
struct ErrorMoments {
  std::vector<double> means;
  std::vector<double> mean_squares;
  double reported_squares = 0;
};

ErrorMoments measure_errors(const RowCase& rows, int draw_count) {
  ErrorMoments moments = {std::vector<double>(rows.values.size()), std::vector<double>(rows.values.size())};
  for (int draw = 0; draw < draw_count; ++draw) {
    const Transfer transfer = transfer_rows(rows, hash_keys(draw));
    moments.reported_squares += transfer.squared_errors / draw_count;
    for (size_t index = 0; index < rows.values.size(); ++index) {
      const float used = transfer.used_values[index];
      const float fresh = rows.values[index];
      if (index % rows.get_stride() < rows.width &&
          std::bit_cast<uint32_t>(used) != std::bit_cast<uint32_t>(fresh)) {
        const double error = (double{used} - fresh) / rows.bound;
        moments.means[index] += error / draw_count;
        moments.mean_squares[index] += error * error / draw_count;
      }
    }
  }
  return moments;
}

// A special value that does not arrive as it is makes an error NaN or huge.
TEST(CorrectionCodecTest, UsedRowsAreUnbiasedAndWithinTheBound) {
  constexpr int kDrawCount = 4000;
  for (const auto& [width, bound] :
       {std::pair(1U, 0.03F), {7U, kMinErrorBound}, {32U, 1e-9F}, {47U, kMaxErrorBound}, {128U, 1000.0F}}) {
    SCOPED_TRACE(width);
    const RowCase rows = add_special_values(make_rows(width, 90, bound, width));
    const ErrorMoments moments = measure_errors(rows, kDrawCount);
    double total_squares = 0;
    double squared_scores = 0;
    int noisy_value_count = 0;
    for (size_t row = 0; row < rows.get_row_count(); ++row) {
      double row_squares = 0;
      for (size_t index = row * rows.get_stride(); index < row * rows.get_stride() + width; ++index) {
        const double standard_error = std::sqrt(moments.mean_squares[index] / kDrawCount);
        ASSERT_LE(std::abs(moments.means[index]), 5 * standard_error) << "row=" << row;
        row_squares += moments.mean_squares[index];
        if (standard_error > 0) {
          squared_scores += std::pow(moments.means[index] / standard_error, 2);
          ++noisy_value_count;
        }
      }
      EXPECT_LE(row_squares / width, 1.1) << "row=" << row;  // The estimate's deviation is up to 4%.
      total_squares += row_squares;
    }
    EXPECT_NEAR(squared_scores / noisy_value_count, 1, 0.4);
    EXPECT_NEAR(moments.reported_squares / total_squares, 1, 0.03);
  }
}

// Otherwise the errors of a sum over rows or columns would not average out.
TEST(CorrectionCodecTest, RoundingErrorsAreUncorrelated) {
  constexpr int kDrawCount = 20'000;
  constexpr size_t kValueCount = 64;
  const RowCase rows = {32, 1, std::vector<float>(kValueCount, 20), std::vector<uint16_t>(kValueCount)};
  std::vector<double> products(kValueCount * kValueCount);
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const std::vector<float> used = transfer_rows(rows, hash_keys(draw)).used_values;
    for (size_t index = 0; index < products.size(); ++index) {
      products[index] += (used[index / kValueCount] - 20) * (used[index % kValueCount] - 20);
    }
  }
  for (size_t index = 0; index < products.size(); ++index) {
    if (index / kValueCount != index % kValueCount) {
      ASSERT_LT(std::abs(products[index] / products[0]), 0.04) << "index=" << index;
    }
  }
}

TEST(CorrectionCodecTest, AZeroBoundSendsExactRows) {
  RowCase rows = add_special_values(make_rows(19, 90, 1, 0));
  rows.bound = 0;
  EXPECT_EQ(list_bits(rows, transfer_rows(rows, 0).used_values), list_bits(rows, rows.values));
}

TEST(CorrectionCodecTest, RefusesUnknownSymbols) {
  for (const uint8_t symbol : {86, 95, 125, 157, 189, 255}) {
    EXPECT_THAT([&] { validate_symbols({&symbol, 1}, 4); },
                throws_error(ErrorCode::kCorruption, "unknown symbol"));
  }
}

TEST(RowStatisticsTest, IgnoresOffsetsOutliersAndNonFiniteRows) {
  constexpr uint32_t kWidth = 5;
  for (const uint32_t row_count : {200, 20'000}) {
    std::mt19937_64 engine(row_count);
    std::normal_distribution<float> normal;
    std::vector<float> values(size_t{row_count} * kColumnAlignment, NAN);
    for (size_t row = 0; row < row_count; ++row) {
      for (size_t column = 0; column < kWidth; ++column) {
        values[row * kColumnAlignment + column] = 100.0F * static_cast<float>(column) + 2 * normal(engine);
      }
      if (row % 20 == 0) {
        values[row * kColumnAlignment] = std::array{1e9F, NAN, -INFINITY}[row / 20 % 3];
      }
    }
    const RowStatistics statistics =
        measure_rows(view_matrix(values.data(), row_count, kColumnAlignment), kWidth, 1);
    EXPECT_NEAR(statistics.scale, 2 * std::sqrt(2 / M_PI), 0.15);
    EXPECT_THAT(statistics.column_means,
                testing::Pointwise(testing::FloatNear(0.5), {0, 100, 200, 300, 400}));
  }
}

TEST(RowStatisticsTest, ConstantRowsAndNoRowsHaveAZeroScale) {
  const std::vector<float> values(size_t{77} * kColumnAlignment, 0.1F);
  for (const uint32_t row_count : {0, 1, 77}) {
    EXPECT_EQ(measure_rows(view_matrix(values.data(), row_count, kColumnAlignment), 3, 0).scale, 0);
  }
}

}  // namespace
}  // namespace halograph
