#include "collective/all_reduce.h"
#include "training/quorum/quorum.h"

namespace halograph {
namespace {

class LockstepQuorum final : public Quorum {
 public:
  LockstepQuorum(Transport& transport, QuorumShape shape) : transport_(transport), shape_(shape) {}

  PhaseSet plan_pass(Step step, StepRules /*rules*/, std::span<const Step> /*sent_versions*/) override {
    step_ = step;
    return shape_.make_scheduled_pass(transport_.get_partition(), step).phases;
  }

  void submit_pass(std::span<const float> values, std::span<const Step> /*sent_versions*/) override {
    values_.assign(values.begin(), values.end());
  }

  ReducedUpdate wait_for_update() override {
    all_reduce(transport_, values_, TrafficClass::kAllReduce);
    return {parse_participation({}, step_, shape_), std::move(values_)};
  }

 private:
  Transport& transport_;
  QuorumShape shape_;
  Step step_ = 0;
  std::vector<float> values_;
};

}  // namespace

std::unique_ptr<Quorum> make_lockstep_quorum(Transport& transport, QuorumShape shape) {
  return std::make_unique<LockstepQuorum>(transport, shape);
}

}  // namespace halograph
