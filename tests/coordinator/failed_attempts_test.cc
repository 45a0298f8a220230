// A recovery does not repeat the workers, links or instruction sets with which the job cannot run.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "checkpoint/manifest.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;

class FailedAttemptsTest : public LeaderTest {
 protected:
  // The first letter of a name is the worker's machine.
  void add_workers(const std::vector<std::string>& names, const std::string& instruction_set = "") {
    for (const std::string& name : names) {
      proto::WorkerInfo& info = *heartbeats_[name].mutable_worker();
      info.set_name(name);
      info.set_machine(name.substr(0, 1));
      info.set_address(name + ":7000");
      info.set_host_id(name);
      info.set_incarnation(info.incarnation() + 1);
      info.set_core_count(1);
      info.set_memory_bytes(kHostMemoryBytes);
      info.set_instruction_set(instruction_set);
      heartbeats_[name].clear_run();
      heartbeats_[name].mutable_metadata_status()->set_is_continuous(false);
      send_heartbeat(name);
    }
    plan_holder_change(state_);
    commit_changes();
  }

  std::vector<std::string> list_members() {
    std::vector<std::string> names;
    for (const proto::JobMember& member : get_job().record.members()) {
      names.push_back(member.member().worker());
    }
    return names;
  }

  // Calls `apply_fault` each second, until it returns false for a running generation. Returns the seconds.
  int run_until_healthy(const std::function<bool()>& apply_fault) {
    int second_count = 0;
    for (; second_count < 3000; ++second_count) {
      if (get_job().record.is_generation_running() && !apply_fault() && !get_job().generation.outage) {
        break;
      }
      advance_seconds(1);
      if (const auto& move = get_job().generation.move; move && move->phase == Move::Phase::kPlanning) {
        apply_move_layout(state_, get_job(), make_test_layout(move->targets.size()), planning_error_);
        commit_changes();
      }
    }
    return second_count;
  }

  // The machines in `group` reach only each other. Returns whether that breaks a link of the job.
  bool report_cut(const std::string& group) {
    const std::vector<std::string> members = list_members();
    bool has_broken_link = false;
    for (const std::string& name : members) {
      proto::RunReport& run = edit_run(name);
      run.clear_unreachable_partitions();
      for (PartitionId peer = 0; peer < members.size(); ++peer) {
        if ((group.find(name[0]) == std::string::npos) !=
            (group.find(members[peer][0]) == std::string::npos)) {
          run.add_unreachable_partitions(peer);
          has_broken_link = true;
        }
      }
    }
    return has_broken_link;
  }

  // Returns whether a member is on one of `machines`.
  bool crash_members(const std::string& machines) {
    bool has_faulty_member = false;
    std::vector<std::string> names;
    for (const std::string& name : list_members()) {
      const bool is_faulty = machines.find(name[0]) != std::string::npos;
      has_faulty_member |= is_faulty;
      if (is_faulty && get_directive(name).has_assignment()) {
        names.push_back(name);
      }
    }
    std::ranges::shuffle(names, random_);
    add_workers({names.begin(), names.begin() + std::min<ptrdiff_t>(std::ssize(names), 1)});
    return has_faulty_member;
  }

  void replace_member_with_unreachable_spares() {
    add_workers({"a", "b", "c", "d"});
    submit_job(4);
    add_workers({"x0", "x1", "x2", "x3", "x4", "x5", "x6", "x7"});
    lose_worker("d");
  }

  std::string planning_error_;
  std::mt19937 random_{1};
};

TEST_F(FailedAttemptsTest, JobShrinksAfterTwoAttemptsWithAnUnreachableMachine) {
  replace_member_with_unreachable_spares();
  run_until_healthy([&] { return report_cut("x"); });
  EXPECT_THAT(list_members(), ElementsAre("a", "b", "c"));
  EXPECT_EQ(get_job().record.generation(), 4);
}

TEST_F(FailedAttemptsTest, ShrunkJobGrowsOntoAnUnreachableMachineOnlyAfterABackoff) {
  replace_member_with_unreachable_spares();
  run_until_healthy([&] { return report_cut("x"); });
  int second_count = 0;
  for (; second_count < 1000 && !get_job().generation.move; ++second_count) {
    get_job().failures = {};  // as after a commit
    for (const std::string& name : list_members()) {
      set_step_timing(name, second_count + 1, 1);
    }
    advance_seconds(1);
  }
  EXPECT_THAT(second_count, testing::AllOf(testing::Gt(60), testing::Lt(1000)));
}

TEST_F(FailedAttemptsTest, ShrunkJobGrowsBackIntoTheMemoryThatItHadBefore) {
  start_workers({"a", "b"});
  submit_job(2);
  change_record_in_memory(get_job()).set_requested_worker_count(4);
  change_record_in_memory(get_job()).mutable_layout()->set_worker_memory_bytes(kHostMemoryBytes * 6 / 10);
  start_workers({"c", "d"});
  for (const auto& [name, host] : {std::pair("c", "a"), std::pair("d", "b")}) {
    heartbeats_.at(name).mutable_worker()->set_host_id(host);
    state_.workers.at(name).info.set_host_id(host);
  }
  for (Step step = 1; step < 40 && !get_job().generation.move; ++step) {
    set_step_timing("a", step, 1);
    set_step_timing("b", step, 1);
    advance_seconds(1);
  }
  EXPECT_THAT(get_job().generation.move.value().workers, testing::SizeIs(4));
}

TEST_F(FailedAttemptsTest, JobThatCannotShrinkUsesAHealedLink) {
  planning_error_ = "too little memory";
  replace_member_with_unreachable_spares();
  const Instant heal_time = state_.now + std::chrono::seconds(200);
  EXPECT_LT(run_until_healthy(
                [&] { return report_cut(state_.now < heal_time ? "x" : "") || state_.now < heal_time; }),
            220);
  EXPECT_EQ(list_members().size(), 4);
}

TEST_F(FailedAttemptsTest, JobThatCannotShrinkPreemptsInsteadOfRepeatingAFailedLink) {
  add_workers({"a0", "a1", "b0", "x0"});
  submit_job(4, {.steps = 100'000, .rebalance = false});
  add_workers({"b1"});
  submit_job(1, {.steps = 100'000}, "other");
  apply_scheduling_settings(state_, state_.jobs.at("other"), {.priority = Priority::kLow});
  add_workers({"x1"});
  EXPECT_LT(run_until_healthy([&] { return report_cut("x"); }), 120);
  EXPECT_THAT(list_members(), ElementsAre("a0", "a1", "b0", "b1"));
}

// Expected failure: see journal/bugs/broken-link-always-blames-one-machine.md.
TEST_F(FailedAttemptsTest, JobThatCannotShrinkLeavesTheEndOfABrokenLinkThatItCanReplace) {
  add_workers({"a0", "a1", "b0", "c0"});
  submit_job(4, {.steps = 100'000, .rebalance = false});
  add_workers({"c1"});
  const int second_count = run_until_healthy([&] {
    const std::vector<std::string> members = list_members();
    bool has_broken_link = false;
    for (const std::string& name : members) {
      edit_run(name).clear_unreachable_partitions();
      for (PartitionId peer = 0; peer < members.size(); ++peer) {
        if (name[0] == 'b' && members[peer][0] == 'c') {
          edit_run(name).add_unreachable_partitions(peer);
          has_broken_link = true;
        }
      }
    }
    return has_broken_link;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(second_count, 600), "second_count");
}

class CutBetweenGroupsTest : public FailedAttemptsTest,
                             public testing::WithParamInterface<std::tuple<std::string, bool>> {};

TEST_P(CutBetweenGroupsTest, AttemptsAreBoundedByTheMachineCount) {
  const auto [group, allows_rebalance] = GetParam();
  add_workers({"a", "b", "c", "d", "e", "f", "g", "h"});
  submit_job(4, {.steps = 100'000, .rebalance = allows_rebalance});
  EXPECT_LT(run_until_healthy([&] { return report_cut(group); }), 300);
  EXPECT_LE(get_job().record.generation(), 8);
}

// Every division of the eight machines into two groups of four.
std::vector<std::string> list_groups() {
  std::vector<std::string> groups;
  for (char second = 'b'; second <= 'h'; ++second) {
    for (char third = second; ++third <= 'h';) {
      for (char fourth = third; ++fourth <= 'h';) {
        groups.push_back({'a', second, third, fourth});
      }
    }
  }
  return groups;
}

INSTANTIATE_TEST_SUITE_P(Groups, CutBetweenGroupsTest,
                         testing::Combine(testing::ValuesIn(list_groups()), testing::Bool()));

// 36 machines, of which the ten with a digit as their name are cut off from the others.
class WideCutTest : public FailedAttemptsTest {
 protected:
  WideCutTest() {
    for (const char name : std::string("0123456789abcdefghijklmnopqrstuvwxyz")) {
      add_workers({std::string(1, name)});
    }
  }

  bool is_cut(const std::string& first, const std::string& second) const {
    return is_cut_present_ && (smaller_side_.find(first[0]) == std::string::npos) !=
                                  (smaller_side_.find(second[0]) == std::string::npos);
  }

  void answer_probes() {
    for (auto& [name, heartbeat] : heartbeats_) {
      heartbeat.clear_probe_errors();
      for (const std::string& address : state_.workers.at(name).probe_order.link_end_addresses()) {
        if (is_cut(name, address)) {
          heartbeat.mutable_probe_errors()->add_unreachable_link_ends(address);
        }
      }
    }
  }

  // A generation notices only its first broken link.
  bool report_first_broken_link() {
    answer_probes();
    const std::vector<std::string> members = list_members();
    const auto peer =
        std::ranges::find_if(members, [&](const std::string& name) { return is_cut(members[0], name); });
    for (const std::string& name : members) {
      edit_run(name).clear_unreachable_partitions();
    }
    if (peer != members.end()) {
      edit_run(members[0]).add_unreachable_partitions(peer - members.begin());
    }
    return peer != members.end();
  }

  int run_until_connected() {
    return run_until_healthy([&] { return report_first_broken_link(); });
  }

  int run_while_all_cut_links_are_reported() {
    return run_until_healthy([&] {
      answer_probes();
      return report_cut(smaller_side_);
    });
  }

  void train_until_move(int max_second_count) {
    for (int second = 0; second < max_second_count && !get_job().generation.move; ++second) {
      get_job().failures = {};  // as after a commit
      answer_probes();
      ++step_;
      for (const std::string& name : list_members()) {
        set_step_timing(name, step_, 1);
      }
      advance_seconds(1);
    }
  }

  std::string smaller_side_ = "0123456789";
  bool is_cut_present_ = true;
  Step step_ = 0;
};

TEST_F(WideCutTest, JobLeavesTheSmallerSideAndGrowsBackOnceTheCutHeals) {
  submit_job(35);
  EXPECT_LT(run_until_connected(), 120);
  EXPECT_THAT(list_members(),
              testing::AllOf(testing::Each(testing::Ge("a")), testing::SizeIs(testing::Gt(23))));
  change_record_in_memory(get_job()).set_requested_worker_count(list_members().size());
  train_until_move(600);
  EXPECT_FALSE(is_worker_compatible(state_.workers.at("5"), get_job()));

  is_cut_present_ = false;
  change_record_in_memory(get_job()).set_requested_worker_count(35);
  answer_probes();
  train_until_move(200);
  EXPECT_THAT(get_job().generation.move.value().workers, testing::SizeIs(35));
}

TEST_F(WideCutTest, JobThatCannotShrinkMovesToTheLargerSide) {
  submit_job(20, {.steps = 100'000, .rebalance = false});
  EXPECT_LT(run_until_connected(), 120);
  EXPECT_THAT(list_members(), testing::AllOf(testing::Each(testing::Ge("a")), testing::SizeIs(20)));
}

TEST_F(WideCutTest, JobThatCannotShrinkMovesToTheOnlySideWithEnoughWorkers) {
  submit_job(5, {.steps = 100'000, .rebalance = false});
  submit_job(27, {.steps = 100'000, .rebalance = false}, "other");
  smaller_side_ = "01xyz";
  EXPECT_LT(run_while_all_cut_links_are_reported(), 300);
  EXPECT_THAT(list_members(), testing::UnorderedElementsAre("0", "1", "x", "y", "z"));
}

TEST_F(WideCutTest, JobThatCannotShrinkMovesToTheOnlySideWithEnoughMemory) {
  submit_job(5, {.steps = 100'000, .rebalance = false});
  change_record_in_memory(get_job()).mutable_layout()->set_worker_memory_bytes(kHostMemoryBytes / 2);
  smaller_side_ = "01xyz";
  for (auto& [name, worker] : state_.workers) {
    if (worker.job_id.empty() && is_cut(name, "x") && name != "w") {
      heartbeats_.at(name).mutable_worker()->set_memory_bytes(kHostMemoryBytes / 4);
      worker.info.set_memory_bytes(kHostMemoryBytes / 4);
    }
  }
  EXPECT_LT(run_while_all_cut_links_are_reported(), 300);
  EXPECT_THAT(list_members(), testing::UnorderedElementsAre("0", "1", "x", "y", "z"));
}

// Expected failure: see journal/bugs/cut-ignores-preemptible-workers.md.
TEST_F(WideCutTest, JobThatCannotShrinkPreemptsOnTheOnlySideWithEnoughWorkers) {
  submit_job(4, {.steps = 100'000, .rebalance = false});
  submit_job(31, {.steps = 100'000, .rebalance = false}, "other");
  apply_scheduling_settings(state_, state_.jobs.at("other"), {.priority = Priority::kLow});
  smaller_side_ = "123";
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(run_while_all_cut_links_are_reported(), 600), "600");
}

TEST_F(WideCutTest, JobAvoidsNoSideForTheManyWorkersOfOneMachine) {
  submit_job(36, {.steps = 100'000, .rebalance = false});
  for (int index = 0; index < 40; ++index) {
    add_workers({fmt::format("0-{}", index)});
  }
  smaller_side_ = "0";
  for (int second = 0; second < 200; ++second) {
    answer_probes();
    report_cut(smaller_side_);
    advance_seconds(1);
    ASSERT_THAT(get_job().network_cut.separated_workers, testing::IsEmpty());
  }
}

TEST_F(WideCutTest, JobForgetsACutWhoseEndIsLost) {
  submit_job(35);
  run_until_connected();
  const std::string end =
      std::max(get_job().network_cut.ends.at(0).worker(), get_job().network_cut.ends.at(1).worker());
  lose_worker(end);
  advance_seconds(1);
  EXPECT_TRUE(is_worker_compatible(state_.workers.at("5"), get_job()));
}

// A job on the smaller side and on "a" and "b" has committed a step.
class RestoreSourcesTest : public WideCutTest {
 protected:
  RestoreSourcesTest() {
    submit_job(12, {.steps = 100'000, .rebalance = false});
    for (const std::string& name : list_members()) {
      store_piece("z", take_checkpoint(name, 10));
    }
  }

  void expect_model_source(const testing::Matcher<std::string>& matcher) {
    for (const std::string& name : list_members()) {
      heartbeats_.at(name).clear_run();
      send_heartbeat(name);
      const proto::Manifest manifest = get_directive(name).assignment().restore_manifest();
      ASSERT_EQ(manifest.step(), 10);
      EXPECT_THAT(find_piece(manifest, kModelPieceName)->replicas(),
                  testing::Contains(testing::Property(&proto::Replica::worker, matcher)))
          << name;
    }
  }
};

TEST_F(RestoreSourcesTest, SourcesIncludeAMemberBeforeTheSidesAreKnown) {
  for (const char name : smaller_side_) {
    exclude_worker(state_, state_.workers.at({name}), "it is cut off");
  }
  advance_seconds(1);
  ASSERT_EQ(get_job().record.generation(), 2);
  expect_model_source(testing::AnyOfArray(list_members()));
}

TEST_F(RestoreSourcesTest, SourcesIncludeTheJobsSideIfNoMemberHoldsTheModel) {
  run_until_connected();
  for (const std::string& name : list_members()) {
    heartbeats_.at(name).clear_stored_jobs();
    send_heartbeat(name);
  }
  store_piece("z", *find_piece(*get_job().manifest, kModelPieceName));
  ASSERT_THAT(list_members(), testing::Not(testing::Contains("z")));
  expect_model_source(testing::Ge("a"));
}

TEST_F(FailedAttemptsTest, JobContinuesWithoutAMachineWhoseWorkersKeepCrashing) {
  add_workers({"a", "b", "c", "x0", "x1", "x2", "x3"});
  submit_job(5);
  EXPECT_LT(run_until_healthy([&] { return crash_members("x"); }), 150);
  EXPECT_THAT(list_members(), ElementsAre("a", "b", "c"));
}

TEST_F(FailedAttemptsTest, JobContinuesWithoutTwoMachinesThatKeepCrashing) {
  add_workers({"a", "b", "c", "x0", "x1", "y0", "y1"});
  submit_job(5);
  EXPECT_LT(run_until_healthy([&] { return crash_members("xy"); }), 300);
  EXPECT_THAT(list_members(), ElementsAre("a", "b", "c"));
}

TEST_F(FailedAttemptsTest, JobTriesEveryMachineAfterACommonInputError) {
  add_workers({"a", "b", "c"});
  submit_job(1);
  std::string faulty_machines = "abc";
  const int second_count = run_until_healthy([&] {
    const std::string name = list_members().front();
    if (get_job().failures.failure_count == 6 && faulty_machines.size() > 1) {
      faulty_machines = name;
    }
    if (faulty_machines.find(name) == std::string::npos) {
      return false;
    }
    edit_run(name).set_is_input_unavailable(true);
    heartbeats_.at(name).mutable_run()->set_phase(proto::RunReport::FAILED);
    return true;
  });
  EXPECT_LT(second_count, 300);
  EXPECT_THAT(get_job().failures.failure_count, testing::AnyOf(7, 8));
}

// Partition 0 runs on AVX-512, and partition 1 on AVX2.
class MixedInstructionSetsTest : public FailedAttemptsTest {
 protected:
  MixedInstructionSetsTest() {
    add_workers({"a"}, "avx512");
    add_workers({"b"}, "avx2");
    submit_job(2);
    add_workers({"c"}, "avx512");
  }
};

TEST_F(MixedInstructionSetsTest, SpareHasTheSetOfTheVacantPartition) {
  add_workers({"d"}, "avx2");
  lose_worker("b");
  EXPECT_THAT(list_members(), ElementsAre("a", "d"));
  EXPECT_FALSE(get_job().record.totals().has_numerical_change());
}

TEST_F(MixedInstructionSetsTest, ReplayWaitsForTheSetOfTheVacantPartition) {
  change_record_in_memory(get_job()).set_is_replay(true);
  get_job().config.rebalance = false;
  lose_worker("b");
  add_workers({"b"}, "avx512");
  advance_seconds(40);
  EXPECT_EQ(get_progress()["state"], "stalled");
  requeue_job(state_, get_job());
  advance_seconds(1);
  EXPECT_THAT(get_job().stall_reason, testing::HasSubstr("avx2"));
  add_workers({"d"}, "avx2");
  EXPECT_EQ(get_member_name(get_job(), 1), "d");
}

}  // namespace
}  // namespace halograph
