#include "worker/worker_environment.h"

namespace halograph {

WorkerEnvironment make_worker_environment(Runtime& runtime, Network& network, FileSystem& file_system) {
  return {runtime, network, file_system, open_dataset, make_trainer, make_peer_mesh};
}

}  // namespace halograph
