#include "exchange/stale_exchange.h"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "collective/block_router.h"
#include "exchange/frame.h"
#include "exchange/partition_builder.h"
#include "net/memory_transport.h"
#include "tests/support/error_matchers.h"
#include "tests/support/memory_graph.h"

namespace halograph {
namespace {

constexpr uint32_t kCachedWidth = 16;
constexpr int kPointCount = 2;

using RowFunction = std::function<float(InputNodeId node, Step step, uint32_t column)>;

// Plays the model's part of the Boundary contract with rows that are a known function of node and step.
class ExchangeDriver {
 public:
  ExchangeDriver(const MemoryGraph& graph, const ExchangeSettings& settings, Transport& transport)
      : router_(transport),
        partition_(build_own_partition(graph, settings.staleness_bound, transport)),
        exchange_(settings, partition_.layout, router_.get_collective(), pool_) {
    router_.get_collective().connect_neighbors(partition_.layout.neighbors, {});
  }

  const LocalGraph& get_graph() const { return partition_.graph; }
  const HaloLayout& get_layout() const { return partition_.layout; }
  StaleExchange& get_exchange() { return exchange_; }
  bool is_relayed() { return router_.get_collective().is_relayed(); }

  // Afterwards get_row returns the last point's embedding of a halo row, and the first point's sum of remote
  // gradients of an owned row.
  void run_pass(Step step, const RowFunction& compute_value) {
    const RowRange owned = {0, get_graph().owned_count};
    const RowRange halo = {owned.end, owned.end + get_graph().halo_count};
    std::vector<float> inputs;
    for (const InputNodeId node : get_graph().input_node_ids) {
      for (uint32_t column = 0; column < kCachedWidth; ++column) {
        inputs.push_back(compute_value(node, step, column));
      }
    }
    exchange_.start_pass(step, nullptr);
    outputs_.assign(inputs.size(), 0);
    for (int point = 0; point < kPointCount; ++point) {
      call_on_tiles(&StaleBoundary::write_embeddings, point, owned, inputs);
      exchange_.send_embeddings(point);
      exchange_.wait_for_embeddings(point);
      call_on_tiles(&StaleBoundary::read_halo_embeddings, point, halo, outputs_);
    }
    for (int point = kPointCount - 1; point >= 0; --point) {
      for (const RowRange rows : exchange_.get_required_gradient_rows(point)) {
        call_on_tiles(&StaleBoundary::write_halo_gradients, point, rows, inputs);
      }
      exchange_.send_gradients(point);
      exchange_.wait_for_gradients(point);
      std::fill_n(outputs_.begin(), owned.end * kCachedWidth, 0);
      call_on_tiles(&StaleBoundary::add_remote_gradients, point, owned, outputs_, nullptr);
    }
  }

  std::span<const float> get_row(LocalRowId row) const {
    return std::span(outputs_).subspan(row * kCachedWidth, kCachedWidth);
  }

 private:
  Partition build_own_partition(const MemoryGraph& graph, int64_t staleness, Transport& transport) {
    const PartitionMap map = graph.make_partition_map(transport.get_partition_count());
    return build_partition({.exchange = "background", .staleness = staleness}, graph.get_info(), map,
                           graph.read_partition(map, transport.get_partition()), router_.get_collective(),
                           pool_);
  }

  template <typename Method, typename... Arguments>
  void call_on_tiles(Method method, int point, RowRange rows, std::vector<float>& values,
                     Arguments... arguments) {
    constexpr LocalRowId kTileRows = 37;
    for (LocalRowId row = rows.begin; row < rows.end; row += kTileRows) {
      (exchange_.*method)(
          point, {{row, std::min(row + kTileRows, rows.end)}, &values[row * kCachedWidth], kCachedWidth},
          arguments...);
    }
  }

  ThreadPool pool_{1};
  BlockRouter router_;
  Partition partition_;
  StaleExchange exchange_;
  std::vector<float> outputs_;
};

ExchangeSettings make_settings(int64_t staleness_bound, uint32_t wire_bits, bool corrects_drift = false) {
  return {0, kPointCount, kCachedWidth, wire_bits, staleness_bound, corrects_drift};
}

// Column 0 is the node, column 1 the step, and the others are 1.
float describe_row(InputNodeId node, Step step, uint32_t column) {
  return static_cast<float>(column == 0 ? node : column == 1 ? step : 1);
}

// Checks the ages that the rows' own contents show, independently of the version stamps.
void check_ages(ExchangeDriver& driver, Step step, int64_t bound) {
  const LocalGraph& graph = driver.get_graph();
  std::set<int64_t> ages;
  for (LocalRowId row = graph.owned_count; row < graph.owned_count + graph.halo_count; ++row) {
    EXPECT_EQ(driver.get_row(row)[0], graph.input_node_ids[row]);
    ages.insert(step - static_cast<Step>(driver.get_row(row)[1]));
  }
  const int64_t max_age = std::min(step, bound);
  EXPECT_EQ(*ages.begin(), std::min<int64_t>(max_age, 1));
  EXPECT_EQ(*ages.rbegin(), max_age);
  EXPECT_EQ(std::ssize(ages), std::max<int64_t>(max_age, 1));
  EXPECT_EQ(driver.get_exchange().get_max_staleness(), max_age);
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    const auto reader_count = static_cast<float>(std::ranges::count(driver.get_layout().boundary_rows, row));
    EXPECT_EQ(driver.get_row(row)[2], reader_count);
    EXPECT_EQ(driver.get_row(row)[0], reader_count * graph.input_node_ids[row]);
    EXPECT_GE(driver.get_row(row)[1], reader_count * (step - bound));
  }
}

TEST(StaleExchangeTest, RowsHaveEveryAgeUpToTheBoundAndNoOther) {
  const MemoryGraph graph = make_memory_graph(600);
  for (const int64_t bound : {4, 8, 20}) {
    run_partitions_in_memory(4, [&](Transport& transport) {
      ExchangeDriver driver(graph, make_settings(bound, 32), transport);
      for (Step step = 0; step < 45; ++step) {
        driver.run_pass(step, describe_row);
        check_ages(driver, step, bound);
      }
    });
  }
}

// From step 13, passes are fresh up to step 16, and then one more phase ages in each step.
TEST(StaleExchangeTest, ALaterStartNeverRepeatsTheRowsOfOneStep) {
  const MemoryGraph graph = make_memory_graph(600);
  run_partitions_in_memory(4, [&](Transport& transport) {
    ExchangeDriver driver(graph, make_settings(8, 32), transport);
    const LocalGraph& local = driver.get_graph();
    for (Step step = 13; step < 24; ++step) {
      driver.run_pass(step, describe_row);
      for (uint32_t phase = 0; phase < 8; ++phase) {
        const RowRange slots = driver.get_layout().halo_groups.get_phase_slots({phase, phase + 1});
        for (SlotId slot = slots.begin; slot < slots.end; ++slot) {
          EXPECT_EQ(driver.get_row(local.owned_count + slot)[1], std::min<Step>(step, 16 + phase));
        }
      }
      EXPECT_EQ(driver.get_exchange().is_fresh_pass(), step <= 16);
    }
    for (Step step = 24; step < 40; ++step) {
      driver.run_pass(step, describe_row);
      check_ages(driver, step, 8);
    }
  });
}

TEST(StaleExchangeTest, RelayedRoundsKeepTheSchedule) {
  const MemoryGraph graph = make_memory_graph(2400, 60);
  run_partitions_in_memory(120, [&](Transport& transport) {
    ExchangeDriver driver(graph, make_settings(4, 32), transport);
    EXPECT_TRUE(driver.is_relayed());
    for (Step step = 0; step < 7; ++step) {
      driver.run_pass(step, describe_row);
      check_ages(driver, step, 4);
    }
    driver.get_exchange().apply_pending_frames();
  });
}

TEST(StaleExchangeTest, RelayedRoundsRestoreTheReferences) {
  const MemoryGraph graph = make_memory_graph(2400, 60);
  run_partitions_in_memory(120, [&](Transport& transport) {
    ExchangeDriver driver(graph, make_settings(4, 4), transport);
    StaleExchange& exchange = driver.get_exchange();
    EXPECT_TRUE(driver.is_relayed());
    const auto run_and_save = [&](Step step) {
      driver.run_pass(step, describe_row);
      Bytes state;
      exchange.save_state(state);
      return state;
    };
    const Bytes first_state = run_and_save(0);
    const Bytes second_state = run_and_save(1);
    ByteReader reader(first_state, "state");
    exchange.restore_state(1, reader);
    exchange.restore_references();
    EXPECT_TRUE(run_and_save(1) == second_state);
  });
}

float get_node_value(InputNodeId node, uint32_t column) {
  return convert_to_unit_interval(hash_keys(node, column));
}

// Returns the relative errors of the halo rows at the last step: of the delivered rows, and as measured.
std::array<double, 3> measure_halo_errors(bool corrects_drift, const RowFunction& compute_value) {
  constexpr Step kLastStep = 40;
  const MemoryGraph graph = make_memory_graph(2000);
  std::array<double, 3> errors = {};
  run_partitions_in_memory(2, [&](Transport& transport) {
    ExchangeDriver driver(graph, make_settings(8, 4, corrects_drift), transport);
    for (Step step = 0; step <= kLastStep; ++step) {
      driver.get_exchange().take_effects();
      driver.run_pass(step, compute_value);
    }
    const LocalGraph& local = driver.get_graph();
    double squared_error = 0;
    double squared_norm = 0;
    for (LocalRowId row = local.owned_count; row < local.owned_count + local.halo_count; ++row) {
      for (uint32_t column = 0; column < kCachedWidth; ++column) {
        const double expected = compute_value(local.input_node_ids[row], kLastStep, column);
        squared_error += std::pow(driver.get_row(row)[column] - expected, 2);
        squared_norm += expected * expected;
      }
    }
    const CacheErrorSums sums = driver.get_exchange().take_effects().cache_errors;
    if (transport.get_partition() == 0) {
      errors = {std::sqrt(squared_error / squared_norm), std::sqrt(sums.errors_before_correction / sums.rows),
                std::sqrt(sums.errors_after_correction / sums.rows)};
    }
  });
  return errors;
}

TEST(DriftCorrectionTest, FollowsAnOscillatingAffineDrift) {
  const RowFunction compute_value = [](InputNodeId node, Step step, uint32_t column) {
    const float oscillation = 0.3F * std::sin(2.0F * step);
    return get_node_value(node, column) +
           oscillation * (get_node_value(node, (column + 1) % kCachedWidth) + 0.5F);
  };
  const auto [uncorrected, uncorrected_before, uncorrected_after] = measure_halo_errors(false, compute_value);
  const auto [corrected, corrected_before, corrected_after] = measure_halo_errors(true, compute_value);
  EXPECT_GT(uncorrected, 0.2);
  EXPECT_EQ(uncorrected_before, uncorrected_after);
  EXPECT_LT(corrected, 0.15 * uncorrected);
  EXPECT_EQ(corrected_before, uncorrected_before);
  EXPECT_LT(corrected_after, 0.3 * corrected_before);
}

TEST(DriftCorrectionTest, CorrectsTheFirstStalePass) {
  const MemoryGraph graph = make_memory_graph(600);
  run_partitions_in_memory(2, [&](Transport& transport) {
    ExchangeDriver driver(graph, make_settings(8, 32, true), transport);
    for (const Step step : {0, 1}) {
      driver.run_pass(step, [](InputNodeId, Step row_step, uint32_t) { return 1.0F + row_step; });
    }
    EXPECT_THAT(driver.get_row(driver.get_graph().owned_count), testing::Each(testing::FloatNear(2, 0.01)));
  });
}

TEST(DriftCorrectionTest, SwitchesItselfOffWhereOwnRowsMoveTheOtherWay) {
  const RowFunction compute_value = [](InputNodeId node, Step step, uint32_t column) {
    const float direction = node / MemoryGraph::kShardNodes % 2 == 0 ? 1 : -1;
    return get_node_value(node, column) + direction * 0.02F * step;
  };
  EXPECT_LT(measure_halo_errors(true, compute_value)[0], 1.01 * measure_halo_errors(false, compute_value)[0]);
}

// The driver returns each row as its own gradient. Column 0 moves by 2 per step, and the ReLU hides column 1.
TEST(CurvatureProbeTest, EstimatesTheSumOverAllSlotsFromASample) {
  const MemoryGraph graph = make_memory_graph(20'000);
  run_partitions_in_memory(2, [&](Transport& transport) {
    ExchangeDriver driver(graph, make_settings(4, 32), transport);
    for (Step step = 0; step < 10; ++step) {
      driver.get_exchange().take_effects();
      driver.run_pass(step, [](InputNodeId, Step row_step, uint32_t column) {
        return static_cast<float>(column == 0 ? 2 * row_step : column == 1 ? -row_step : 1);
      });
    }
    const double slot_count = driver.get_layout().boundary_groups.get_slot_count();
    EXPECT_GT(slot_count, 4'000);
    EXPECT_THAT(driver.get_exchange().take_effects().curvatures,
                testing::Each(testing::DoubleNear(8 * 8 * slot_count, 0.001 * 8 * 8 * slot_count)));
  });
}

TEST(StaleExchangeTest, CheckpointNoticesReferencesThatDifferFromTheCaches) {
  const MemoryGraph graph = make_memory_graph(100);
  const auto skip_restore_references = [&](Transport& transport) {
    ExchangeDriver driver(graph, make_settings(8, 4), transport);
    driver.run_pass(0, describe_row);
    Bytes state;
    driver.get_exchange().save_state(state);
    driver.run_pass(1, describe_row);
    driver.get_exchange().apply_pending_frames();
    ByteReader reader(state, "state");
    driver.get_exchange().restore_state(1, reader);
    driver.get_exchange().save_state(state);
  };
  EXPECT_THAT([&] { run_partitions_in_memory(2, skip_restore_references); },
              throws_error(ErrorCode::kInternal, "differ from its references"));
}

TEST(StaleExchangeTest, RefusesToUseRowsBeyondTheBound) {
  const MemoryGraph graph = make_memory_graph(100);
  const auto restore_old_caches = [&](Transport& transport) {
    ExchangeDriver driver(graph, make_settings(8, 32), transport);
    driver.run_pass(0, describe_row);
    Bytes state;
    driver.get_exchange().save_state(state);
    ByteReader reader(state, "state");
    driver.get_exchange().restore_state(9, reader);
    driver.run_pass(9, describe_row);
  };
  EXPECT_THAT([&] { run_partitions_in_memory(2, restore_old_caches); },
              throws_error(ErrorCode::kInternal, "age=9"));
}

TEST(FrameTest, RefusesEveryTruncationTrailingBytesAndAnotherStep) {
  const SlotGroups groups = {.phase_count = 1, .neighbor_count = 1, .offsets = {0, 3}};
  Channel channel = {"embeddings-0", RowSender(groups, {kCachedWidth, 4}),
                     RowCache(groups, {kCachedWidth, 4})};
  const std::array channels = {&channel};
  PassPlan plan = {.step = 300, .phases = {0, 1}, .wire_bits = 4};
  channel.sender.start_pass(plan);
  std::vector<float> values(kCachedWidth, 1);
  channel.sender.encode_slots({{0, 1}, values.data(), kCachedWidth},
                              std::array{SlotEntry{0, 0}, SlotEntry{0, 1}, SlotEntry{0, 2}});
  const Bytes frame = write_frame(channels, plan, 0);
  EXPECT_EQ(frame.size(), 2 + 1 + 3 * (1 + kCachedWidth / 2));
  apply_frame(channels, plan, 0, frame);
  EXPECT_EQ(channel.cache.get_version(0, 0), 300);

  for (size_t size = 0; size < frame.size(); ++size) {
    EXPECT_THAT([&] { apply_frame(channels, plan, 0, frame.substr(0, size)); },
                throws_error(ErrorCode::kCorruption, "truncated"));
  }
  EXPECT_THAT([&] { apply_frame(channels, plan, 0, frame + "x"); },
              throws_error(ErrorCode::kCorruption, "trailing"));
  plan.step = 301;
  EXPECT_THAT([&] { apply_frame(channels, plan, 0, frame); },
              throws_error(ErrorCode::kCorruption, "version=300"));
}

}  // namespace
}  // namespace halograph
